# A target whose name begins another's took its record

**Showed.** A backup to `vault` took the record of `vault on nas`.

**Cause.** [The fix for targets with one address](two-s3-servers-share-one-alert.md) took any " on " in a name for a host.

**Fix.** The record has the address by itself.

**Cost.** None.

**Test.** `a_target_whose_name_begins_anothers_is_a_target_of_its_own`.

**Found by.** An independent test of the fixes to backups and snapshots.
