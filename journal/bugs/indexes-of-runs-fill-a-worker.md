# The indexes of a job's runs could fill a worker's memory

**Showed.** 4,000 maps each printed two bytes for 10,000 reduces, and their worker grew by 335 MiB. A job may have a million tasks.

**Cause.** A run's index took 8 bytes for each reduce, or up to about 250 KB for a sort. Its holder kept it until the job ended, whether the run was shelved or saved, and only the run's content was charged to a budget.

**Fix.** Every index that a worker keeps holds a share of one of two budgets, each a 64th of its `--memory` and at most 128 MiB. A run whose index does not fit the first is saved in the filesystem, and not shelved.
The second caches the indexes of saved runs. Those that do not fit there are read for each cut, 128 at a time, and dropped. An index in memory also leaves out empty partitions.

**Test.** `no_more_runs_are_shelved_than_there_is_memory_for_the_indexes_of`, which needs the new budget to compile, and `runs_whose_indexes_do_not_fit_in_memory_are_saved_and_read_all_the_same`,
which failed without the fix. Neither measures the cache. The reproduction then exited 0.

**Cost.** Beyond the first budget maps commit their runs, and beyond the second each reduce has those indexes read again, which is slow: with `--memory 256MiB`, a sort of 4,000 small maps took 83 s, not 23. Jobs share the budgets, so one such job slows others' shuffles.
A partition that is not empty takes 12 bytes, not 8. No format changed.

**Attempt to break it.** Its author checked sorts with both budgets full against `sort`, one with a worker killed among the reduces. They were right, but showed [a second bug](pieces-of-saved-runs-fill-a-worker.md).
An independent review ran twelve jobs, two at a time, by range and by hash, with `--memory` of 1, 2 and 16 MiB and two of three workers killed among the reduces. All were right.
Neither budget is ever waited for, so they cannot deadlock. With the first one full a lost run cannot be recomputed, and its job redoes the reduces that read it, which is a further cost.

**Found by.** An independent review; see [security-fixes](../reviews/security-fixes.md).
