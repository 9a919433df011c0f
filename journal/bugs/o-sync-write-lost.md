# `O_SYNC` committed nothing

**Showed.** Writes through `O_SYNC`, `O_DSYNC` or `RWF_DSYNC` returned, and were gone when the mount was killed.

**Cause.** The kernel sends no fsync after a write that goes past its cache. It passes the flag, which the mount ignored.

**Fix.** Such a write commits before it is answered.

**Test.** `mount::durability::a_synchronous_write_has_committed_when_it_returns` failed on the program before the fix, and passes now. The
reproduction exits 0.

**Cost.** A commit for each such write.

**Attempt to break it.** An independent review reran the reproduction and read the code. Its [random calls](../reviews/mount-fixes.md) included `O_SYNC`,
but killed no mount. It found nothing.

**Found by.** The independent reviews of `e9bd3a6`.
