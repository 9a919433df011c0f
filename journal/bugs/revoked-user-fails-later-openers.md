# A revoked user's descriptor failed the stores of a later opener

**Showed.** `msync` gave `EACCES` for a file that was opened 5 s after another user's revocation. The next `open` worked.

**Cause.** The newcomer shared the revoked user's node, [whose stores are all refused](revoked-user-fails-others-writes.md).

**Fix.** An `open` for writing retires a node whose writers have all been revoked, and gets a new one. One that has another writer too stays shared, or the two would refuse each other's writes.

**Test.** `mount::all_users::a_revoked_users_descriptor_fails_no_store_of_a_later_opener`.

**Found by.** An independent test of the mount.
