# Nothing bounded what all of a worker's tasks together could make it hold

**Showed.** Four tasks made a worker with `--memory 1GiB` keep about 4 GiB of their requests.

**Cause.** Each budget was for one transaction.

**Fix.** Each task is assured of one request, one answer, one command and 32 MiB of past requests. The rest comes from one pool, of an eighth of the
worker's memory or 1 GiB. A task that finds it empty goes on one thing at a time, or is run again if it is its past requests that do not fit.

**Test.** `tasks_share_one_pool_and_each_can_go_on_when_it_is_empty` tests the new pool, and so could not be run without the fix. The reproduction now
exits 0.

**Cost.** Tasks that each make hundreds of thousands of requests may be interrupted by one another. The one that asks is cut short, which need not be
the largest holder. Sorts and merges are still bounded only for each task.

**Attempt to break it.** None yet.
