# `node retire` could lose a confirmed commit if one namenode was on an older disk

**Showed.** A commit was on nn1 and nn2. After a power cut nn1 came back on an older disk, and nn2 stayed down. `node retire nn2` exited 0, and the commit was gone. No release had this.

**Cause.** The first fix of [an interrupted change](interrupted-change-of-namenodes.md) had the command declare nn2 lost. That is safe only if the operator vouches for the other disks.

**Fix.** It is undone.

**Test.** `retiring_a_namenode_that_a_cold_start_waits_for_loses_none_of_its_commits`.

**Found by.** An independent test of the fixes to namenodes.
