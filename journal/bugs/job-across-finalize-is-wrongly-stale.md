# A job that runs across `finalize` is stale for its own `chmod` (open)

**Showed.** A job's setup set a file's mode, the upgrade to format 6 was finalized, and a later task read the file. The job was stale as soon as it was published.

**Cause.** Since [tasks record attributes](attributes-changed-during-a-job-are-missed.md), the older rule is used only for a file with no such record. The setup left none, and the later task did.

**Fix.** None has been tried. The other fix is kept, since wrongly stale costs only a rerun.

**Test.** [A script](../../bugs/open/job-across-finalize-is-wrongly-stale).

**Found by.** An independent test of the fixes to jobs.
