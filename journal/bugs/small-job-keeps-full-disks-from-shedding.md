# A small job kept full disks from shedding snapshots

**Showed.** While a job over one small file waited, nothing was shed and writes stayed refused.

**Cause.** [The fix for readers' bytes](snapshots-are-shed-for-a-readers-bytes.md) took a job's narrow pin to keep every file.

**Fix.** It keeps only the files that it names.

**Cost.** None.

**Test.** `a_job_over_other_files_does_not_stop_shedding`.

**Found by.** An independent test of the fixes to backups and snapshots.
