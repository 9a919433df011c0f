# A revoked user's descriptor fails the stores of a later opener (open)

**Showed.** `msync` gave `EACCES` for a file that was opened 5 s after another user's revocation. The next `open` worked.

**Cause.** The newcomer shares the revoked user's node, [whose stores are all refused](revoked-user-fails-others-writes.md).

**Why it is open.** An `open` could retire a node that has a revoked writer. That was not tried.

**Test.** `bugs/open/revoked-user-fails-later-openers`.

**Found by.** An independent test of the mount.
