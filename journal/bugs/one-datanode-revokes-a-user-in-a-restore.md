# During a restore of the metadata, one datanode can revoke any user (open)

**Showed.** One datanode's list called a user revoked who never was, and had no valid signature. After `admin restore --finish` he was revoked. The security model says that a datanode's file can only read blocks, as it could in 0.4.0.

**Cause.** It is the cost of [keeping keys revoked through a restore](restore-revives-revoked-keys.md), which takes any datanode's word.

**Fix.** None has been tried. Demanding the namenodes' signature [revives keys](secrets-replaced-at-a-rollback-revive-keys.md) if the secrets have been replaced. The ways that are open for [a rollback](two-datanodes-shut-a-user-out.md) would serve here too.

**Test.** [A script](../../bugs/open/one-datanode-revokes-a-user-in-a-restore).

**Found by.** A comparison of the manual with that of 0.4.0.
