# After a failover, a worker can keep an ended job's transactions open (open)

**Showed.** Only by reading. The blocks and snapshots of a task's transaction stay held after its job has ended, if its worker is not told of that or does not obey.

**Cause.** A coordinator [ends such a transaction](given-up-atomic-script-keeps-its-space.md) only if it has been shown the warrant itself, and a renewal shows none.

**Why it is open.** No fix has been tried. Each renewal would have to carry its transactions' warrants.

**Test.** None.

**Found by.** [A review](../reviews/following-the-code.md), by reading.
