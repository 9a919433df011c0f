# Two tasks with very many requests each waited for the other's memory

**Showed.** In the reproduction of [tasks that fill a worker](tasks-together-fill-worker.md), pairs of attempts were cut short together, after 30 s or more.

**Cause.** A task that holds over 512 MiB of past requests waits for the others to give way. Its first 32 MiB are not from the pool, so two such tasks
fitted a pool of 1 GiB.

**Fix.** Only one that holds over 512 MiB of the pool itself waits.

**Test.** `of_two_logs_that_grow_together_one_gives_way_at_once`. It failed without the fix.

**Cost.** None. In a larger pool several may still wait together, for 30 s at most.

**Attempt to break it.** An independent review only read it. A log that waits holds over 512 MiB of the pool, so two cannot wait in one of 1 GiB.

**Found by.** An independent review; see [jobs-fixes](../reviews/jobs-fixes.md).
