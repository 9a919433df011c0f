# A lock can fail beside a program that takes none (open)

**Showed.** A lock that nobody held gave `EAGAIN`, or `ESTALE` after its wait.

**Cause.** Both programs had opened one version, and so share its pages. The lock must show the new bytes, and the reader must keep the old.

**Why it is open.** A descriptor cannot move to another node, and a cached read sends no request. So one of the two promises must give, and a refusal loses nothing. See [locks and readers](../locks-and-readers.md).
An independent reader noted that this proves it only for mappings, since with direct I/O each read names its handle. That was not tried.

**Test.** `bugs/open/locks-fail-beside-other-programs`.

**Found by.** [An independent test of the mount](../reviews/mount.md).
