# New secrets and a late datanode let a rollback revive a key (open)

**Showed.** Two datanodes had saved a revocation. The secrets were replaced, the namenodes returned on old disks, and one of the two came back only after `accept-rollback`. The revoked user committed.

**Cause.** The saved proofs are signed with the old secret, and the word of two datanodes counts only while a rollback is pending.

**Fix.** None has been tried. It is what is left of [an earlier bug](secrets-replaced-at-a-rollback-revive-keys.md).

**Test.** [A script](../../bugs/open/late-datanodes-and-new-secrets-revive-a-key).

**Found by.** An independent test of the last mends of 0.7.0.
