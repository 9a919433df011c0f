# After a rollback or restore, former secrets can revoke users (open)

**Showed.** By reading. A thief with a namenode's old file and a datanode's can have anybody revoked. In a restore, that of a datanode which was revoked after the backup will do. It gives no data.

**Cause.** The restored metadata trusts the secrets of its own time to prove later revocations.

**Fix.** None is known.

**Test.** None. It takes forged nodes.

**Found by.** [An independent review](../reviews/acls-0.8.0.md).
