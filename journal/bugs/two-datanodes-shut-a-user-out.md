# During a rollback, two datanodes can shut a user out

**Showed.** Two datanodes' lists called a user revoked who never was. While a rollback was pending, the namenodes turned that user away. Accepting it would revoke them. Release 0.6.0 has it too.

**Cause.** A false list looks like a true one whose signatures are older than the namenodes' secrets.

**Fix.** Counting only signatures was tried, and [revived revoked keys](secrets-replaced-at-a-rollback-revive-keys.md). Two ways have not been tried. `node rewrite --new-secrets` could keep the former keys, to check such lists with.
Or a row could hold a fingerprint of the key, so that bare words count only if the key has changed since the rows were written. Each changes what is stored.

**Mended.** The namenodes keep their former keys, and [only proofs count](../proved-revocations.md).

**Test.** `two_datanodes_cannot_shut_a_user_out_in_a_rollback`.

**Found by.** An independent test of the fixes to the namenodes.
