# A rollback that is accepted early revives revoked keys (open)

**Showed.** A rollback that is accepted before two datanodes have told of a later revocation revives that user's or node's key.

**Cause.** Datanodes' word is recorded only at the acceptance. Taking it later, unasked, would let stolen datanodes' keys revoke others.

**Test.** [A script](../../bugs/open/rollback-revives-a-nodes-key).

**Found by.** An independent test of the fixes to the namenodes.
