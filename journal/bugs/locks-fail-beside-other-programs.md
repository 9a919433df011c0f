# A lock can fail beside a program that takes none

**Showed.** A lock that nobody held gave `EAGAIN`, or `ESTALE` after its wait.

**Cause.** Both programs had opened one version, and so share its pages. The lock must show the new bytes, and the reader must keep the old.

**Why it stayed open.** A descriptor cannot move to another node, and a cached read sends no request. So one of the two promises must give, and a refusal loses nothing. See [locks and readers](../locks-and-readers.md).
An independent reader noted that this proves it only for mappings, since with direct I/O each read names its handle. That was not tried.

**Fix.** A reader holds back no lock any more. It comes along to the newest version, as it would on a disk. See [the design](../live-inode.md).

**Test.** `mount::locks::a_lock_does_not_wait_for_a_reader_of_the_same_version_and_brings_it_along`.

**Found by.** [An independent test of the mount](../reviews/mount.md).
