# A rollback that was accepted early revived revoked keys, and two datanodes could shut users out

**Showed.** A rollback that was accepted before two datanodes had told of a later revocation revived that user's or node's key. So did one to a namenode that had fallen behind and never restarted, since it kept only each datanode's first list. And with the keys of two datanodes, a false alarm stopped the reads of any user whom they called revoked.

**Cause.** A datanode's list was only its word. So it took two, counted only at the acceptance, and could still be false.

**Fix.** From format 7 namenodes sign each revocation with their master key, which no other node has. Datanodes store the signatures, and hand them back. One is proof, at any time: the namenodes turn that user away while a rollback is pending, and otherwise commit the revocation again.
At first a list without signatures counted for nothing in format 7. [That was undone](secrets-replaced-at-a-rollback-revive-keys.md), so [two datanodes can still shut a user out](two-datanodes-shut-a-user-out.md).
At first a datanode kept its first signature, which `node rewrite --new-secrets` made worthless. An independent test of the fix found that. It now keeps the last, and each namenode signs what it sends.

**Cost.** About 40 bytes for each revoked name, in each poll of a datanode.

**Test.** `a_datanode_that_returns_after_a_rollback_was_accepted_has_its_revocations_repeated` and `datanodes_cannot_make_up_a_revocation_and_one_cannot_even_in_a_rollback`.
The second replaces `datanodes_revoke_nobody_unless_an_administrator_accepts_a_rollback`, whose "false" lists were copies of a true one. It forges them, and tries two with no alarm, and one with an alarm and after the acceptance.
`a_rollback_before_the_upgrade_is_finalized_revives_no_revoked_key` tests the rule for format 6.

**Found by.** An independent test of the fixes to the namenodes.
