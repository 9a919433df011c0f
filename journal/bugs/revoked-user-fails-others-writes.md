# A revoked user's descriptor fails others' stores (open)

**Showed.** On a mount for all users, `msync` failed for an account whose rights had not changed.

**Cause.** The kernel does not say whose store a page has. So all are refused while a revoked user could have made one.

**Fixed in part.** His appends also failed the others' descriptors. They are now dropped alone, and only his own descriptors fail (`withdrawing.rs`). Beside another user's writer, any write of his is refused outright within a second of the revocation.

**Why the rest is open.** To take the stores would let that user write, which is promised not to happen. The mount could spare the others where he has no mapping. We thought that he could map, store and unmap between two looks, but an independent test showed that his `munmap` or exit waits for its write-back.
So a look into `/proc` at each write-back could do it, if it found every process that has his descriptor, and minded write-backs that were queued already. That was not tried. [Those who open the file later](revoked-user-fails-later-openers.md) are spared.
A node for each user's writers would end it, but accounts would then not share pages, which SQLite's WAL mode needs.

**Test.** `mount::all_users::a_revoked_users_append_costs_no_other_appender_anything`, and `bugs/open/revoked-user-fails-others-writes` for the rest.

**Found by.** [An independent test of the mount](../reviews/mount.md).
