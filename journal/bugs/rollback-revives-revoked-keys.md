# A rollback of the namenodes revived revoked keys

**Showed.** After the namenodes had returned on older disks, a revoked key read files. After `admin accept-rollback --yes` it removed them.

**Cause.** The datanodes' lists were heeded only [during `admin restore`](restore-revives-revoked-keys.md).

**Fix.** While a rollback is pending, a namenode refuses every key of a user whom two datanodes, in their first polls of it, call revoked. It tells no other node. Accepting the rollback commits those revocations, and those of nodes.

**Tried.** At first the datanodes were heeded at every start, so two stolen keys could revoke users. And only the older key was refused, so a newer one had the older one's groups.

**Test.** `a_rollback_revives_no_revoked_key`, `datanodes_revoke_nobody_unless_an_administrator_accepts_a_rollback`.

**Cost.** A false alarm from two stolen datanodes' keys, which stops all writes anyway, can also stop users' reads while it lasts. A user's key can read until those polls arrive, within about 2 s, and a node's works until the rollback is accepted.

**Found by.** An independent test of the operator's tools.
