# A lock waited or failed for its process's appends to another file

**Showed.** A process had appended to a log that was over its quota, and its lock on another file gave `EDQUOT`. If another mount had that log's lease, `LOCK_NB` waited. No release had this.

**Cause.** To [bring a ledger up to date](lock-file-holder-reads-old-ledger.md), a lock reloaded the log, which first commits it.

**Fix.** A file with uncommitted appends is left as it is, as in 0.5.0.

**Test.** `a_lock_does_not_fail_for_the_appends_to_another_file`.

**Found by.** An independent test of the mends to the mount.
