# A resumed job is stale by its own `chmod` (open)

**Showed.** One task read a file with `--at` and set its mode from 755 to 644. Another failed, and the job was resumed and published. Nobody else did anything, and it was stale at once.

**Cause.** Probably that `has_alone_changed` goes by the snapshot of the resumed job, which already has the earlier round's mode.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/resumed-job-is-stale-by-its-own-chmod).

**Found by.** An independent test of the fixes to jobs.
