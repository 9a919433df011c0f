# Two mounts that removed names of files which they had stored to waited 20 s for each other

**Showed.** Each of two mounts stored to its own file, and then removed one of its names while it committed a write to the other's. At the first try both waited 20 s, and then `fsync` failed with `ESTALE`.

**Cause.** The removal held the file's lock while it waited for the lock on names, which the commit held. The lease could not be returned without the file's lock, so such a removal did not make way.

**Fix.** Every removal and rename makes way. It lets go of the file, and starts again.

**Test.** `mount::outdated_pages::two_mounts_that_remove_what_they_have_stored_to_do_not_wait_for_each_others_leases`, whose program failed before the fix. Such a meeting now takes about half a second.

**Cost.** None.

**Attempt to break it.** An independent review ran three mounts for 40 s, twice, on a very busy machine. Each stored to its own file, appended to and truncated the next one's, and linked, renamed, replaced and removed
names of both. No call failed, and the longest round of calls took 2.6 s.

**Found by.** An independent review; see [mount-fixes](../reviews/mount-fixes.md).
