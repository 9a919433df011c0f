# New secrets and a late datanode let a rollback revive a key

**Showed.** Two datanodes had saved a revocation. The secrets were replaced, the namenodes returned on old disks, and one of the two came back only after `accept-rollback`. The revoked user committed.

**Cause.** The saved proofs are signed with the old secret, and the word of two datanodes counts only while a rollback is pending.

**At first** no fix was tried. It is what is left of [an earlier bug](secrets-replaced-at-a-rollback-revive-keys.md).

**Mended.** The namenodes keep their former keys, and [only proofs count](../proved-revocations.md).

**Test.** `a_late_datanode_proves_a_revocation_by_the_former_secrets`.

**Found by.** An independent test of the last mends of 0.7.0.
