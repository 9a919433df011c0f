# A task that walks `data` fills its worker's memory (open)

**Showed.** One task ran `du` over 1.5 million files. The worker's executor grew by about 1.9 KB for each, which was not charged to the task.

**Cause.** The mount keeps a node for each name until the kernel forgets it, which that does only when the machine is short of memory.

**Fix.** None has been tried. The mount would have to invalidate the oldest names beyond a bound.

**Test.** [A script](../../bugs/slow/du-of-data-fills-the-worker).

**Found by.** An independent test of jobs.
