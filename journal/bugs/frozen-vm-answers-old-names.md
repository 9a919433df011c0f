# A virtual machine that was frozen with its clock answers from old names (open)

**Showed.** By reading. For up to 0.75 s after it wakes, its mount can give names and attributes that others have changed meanwhile.

**Cause.** A [folder's lease](../../docs/internals/folder-leases.md) is timed by the holder's own clocks, and none of them has moved.

**Fix.** None has been tried. `pactfs mount --no-leases` avoids it.

**Test.** None. It takes a frozen virtual machine. A paused process does not show it, since its clock goes on.

**Found by.** Comparing the manual's limits with its promises.
