# During a restore, the new holder of a name had the old holder's groups

**Showed.** A name was revoked after the backup, and given to somebody else. Until `admin restore --finish` it was listed as revoked, but the new key read files of the old groups.

**Cause.** `own_rights` looked only at the key's generation.

**Fix.** The coordinator refuses every key of an account that is revoked.

**Test.** `a_restore_that_is_given_up_revokes_no_key`.

**Cost.** None.

**Found by.** An independent test of the operator's tools.
