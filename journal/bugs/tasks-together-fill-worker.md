# Nothing bounded what all of a worker's tasks together could make it hold

**Showed.** Four tasks made a worker with `--memory 1GiB` keep about 4 GiB of their requests.

**Cause.** Each budget was for one transaction.

**Fix.** Each task is assured of one request, one answer, one command and 32 MiB of past requests. The rest comes from one pool, of an eighth of the
worker's memory or 1 GiB. A task that finds it empty goes on one thing at a time, or is run again if it is its past requests that do not fit. At first
tasks that had just started again kept cutting short those that were nearly done, so one that holds over 512 MiB now waits for up to 30 s while the
others give way.

**Test.** `tasks_share_one_pool_and_each_can_go_on_when_it_is_empty` and `a_long_log_waits_for_shorter_ones_to_give_way` test the new pool, and so
could not be run without the fix. The reproduction now exits 0.

**Cost.** Tasks that each make hundreds of thousands of requests may be interrupted by one another. Sorts and merges are still bounded only for each
task.

**Attempt to break it.** An independent review reran the reproduction on a debug build and a very busy machine. It ran out of its ten minutes once,
and then exited 0 after eight, since the tasks take turns. Its log showed [two tasks waiting for each other](long-logs-wait-for-each-other.md).
The first of the tests failed when requests were made to take nothing from the pool.

**Found by.** The independent reviews of `e9bd3a6`.
