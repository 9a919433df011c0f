# A revoked user's descriptor fails others' stores (open)

**Showed.** On a mount for all users, `msync` failed for an account whose rights had not changed.

**Cause.** The kernel does not say whose store a page has. So all are refused while a revoked user could have made one.

**Fixed in part.** His appends also failed the others' descriptors. They are now dropped alone, and only his own descriptors fail (`withdrawing.rs`). Beside another user's writer, any write of his is refused outright within a second of the revocation.

**Why the rest is open.** To take the stores would let that user write, which is promised not to happen. The mount could spare the others where he has no mapping, but he can map, store and unmap between two looks, with no request if the page is cached. The write-back then names whichever descriptor was mapped last.
So the mount gets the same requests whether he has stored or not, and must refuse both or neither. That does not hold for [those who open the file later](revoked-user-fails-later-openers.md).

**Test.** `mount::all_users::a_revoked_users_append_costs_no_other_appender_anything`, and `bugs/open/revoked-user-fails-others-writes` for the rest.

**Found by.** [An independent test of the mount](../reviews/mount.md).
