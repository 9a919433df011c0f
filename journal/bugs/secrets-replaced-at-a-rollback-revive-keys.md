# New secrets at a rollback revived revoked keys

**Showed.** A user was revoked, and all datanodes saved that. The cluster was stopped for `node rewrite --new-secrets`, and the namenodes came back on old disks. Once the rollback was accepted, that user could commit. Release 0.6.0 refused them.

**Cause.** In format 7 only [signed revocations](rollback-revives-a-nodes-key.md) counted, and the signatures were by the key that had been replaced.

**Fix.** That part is undone: during a rollback the word of two datanodes counts in every format, as in 0.6.0. One signature is still enough at any time.

**Cost.** [Two datanodes can shut a user out](two-datanodes-shut-a-user-out.md) again, which is the lesser harm: it takes two stolen keys, and reveals nothing.

**Test.** `a_rollback_that_comes_with_new_secrets_revives_no_revoked_key`.

**Found by.** An independent test of the fixes to the namenodes.
