# The audit log does not tell every read apart (open)

**Showed.** A file was read through two links, and the two lines differed only in their time. Also, one line stands for a minute of a user's opens of a small file, and a prefetched file may not have been read.

**Cause.** A link reads as its maker. A machine that has cached a file asks no namenode.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/audit-is-coarser), which is expected to fail.

**Found by.** Comparing the manual's limits with its promises.
