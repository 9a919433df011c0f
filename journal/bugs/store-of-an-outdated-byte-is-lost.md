# A store of the value that a stale page already holds is lost (open)

**Showed.** A page held `AAAA`, and another mount committed `BBBB`. Before its own mount had noticed, a program stored `ACAC`. `msync` succeeded, and the
file held `BCBC`. An independent review found it.

**Cause.** The mount finds stores by [comparing a page with its twin](mapping-undoes-confirmed-write.md), and the kernel does not say which bytes were
stored to. Before that fix the whole page won, which undid others' confirmed writes anywhere in it and at any later time. This bug needs two mounts to
write the same bytes within one poll, and so is the lesser.

**Fix.** None. The page that comes back is the same whether the program stored `ACAC` or only the two `C`s, and those call for different results, so no
rule at the write-back can be right. To fail `msync` in both cases would refuse writers of different bytes of a page. A cure needs commits to wait until
other mounts have dropped their pages. A program that calls `fstat` after taking its lock, and before storing, is safe.

**Test.** `bugs/open/store-of-an-outdated-byte-is-lost`.

**Cost.** None.

**Attempt to break it.** None yet.
