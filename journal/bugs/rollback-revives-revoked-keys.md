# A rollback of the namenodes revived revoked keys

**Showed.** After the namenodes had returned on older disks, a revoked key read files. After `admin accept-rollback --yes` it removed them.

**Cause.** The datanodes' lists were heeded only [during `admin restore`](restore-revives-revoked-keys.md).

**Fix.** A namenode refuses a user's key as soon as two datanodes, in their first polls of it, say that it is revoked. Accepting the rollback commits those revocations, and those of nodes.

**Test.** `a_rollback_revives_no_revoked_key`.

**Cost.** Two stolen datanodes' keys can revoke users when a namenode starts. A user's key can read until those polls arrive, within about 2 s, and a node's works until the rollback is accepted.

**Found by.** An independent test of the operator's tools.
