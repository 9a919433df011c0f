# A revoked user's descriptor fails others' stores (open)

**Showed.** On a mount for all users, `msync` failed for an account whose rights had not changed.

**Cause.** The kernel does not say whose store a page has. So all are refused while a revoked user could have made one.

**Why it is open.** To take them would let that user write. The mount could spare the others where he has no mapping, but he can map, store and unmap between two looks. That was not built.

**Test.** `bugs/open/revoked-user-fails-others-writes`.

**Found by.** [An independent test of the mount](../reviews/mount.md).
