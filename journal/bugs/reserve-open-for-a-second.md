# Just after a namenode's disk fills, a user can write into the reserve (open)

**Showed.** Something else left 15 MiB free, of a reserve of 32. A `mkdir` was accepted at once, and refused 5 s later. By reading, the allowance for outcomes is also charged to a worker, so its users share one.

**Cause.** The coordinator measures the disks once a second.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/reserve-open-for-a-second), which is expected to fail.

**Found by.** [An independent review](../reviews/messages-0.8.0.md).
