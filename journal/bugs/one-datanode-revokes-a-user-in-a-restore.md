# During a restore of the metadata, one datanode can revoke any user

**Showed.** One datanode's list called a user revoked who never was, and had no valid signature. After `admin restore --finish` he was revoked. The security model says that a datanode's file can only read blocks, as it could in 0.4.0.

**Cause.** It is the cost of [keeping keys revoked through a restore](restore-revives-revoked-keys.md), which takes any datanode's word.

**At first** no fix was tried. Demanding the namenodes' signature [revives keys](secrets-replaced-at-a-rollback-revive-keys.md) if the secrets have been replaced. The ways that are open for [a rollback](two-datanodes-shut-a-user-out.md) would serve here too.

**Mended.** The namenodes keep their former keys, and [only proofs count](../proved-revocations.md).

**Test.** `a_datanode_cannot_revoke_a_user_in_a_restore`.

**Found by.** A comparison of the manual with that of 0.4.0.
