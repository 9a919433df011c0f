# A job was stale by its own `chmod` behind a link or a rename

**Showed.** A task read a file through a link with `--at` and set today's mode of that file, and the job was stale. It was so too if the task renamed the file. 0.6.0 is right in both.

**Cause.** Rights in a snapshot are now compared, also [behind links](job-misses-rights-behind-a-link-in-a-snapshot.md). But [the job's own changes](job-is-stale-by-its-own-chmod-of-a-snapshots-file.md) were looked for only on the path and its parents.

**Fix.** They are looked for [on the inodes that decide those rights](own-chmod-hides-new-rights-behind-a-link-in-a-snapshot.md). [A later job's change](job-is-stale-by-a-later-jobs-chmod-of-a-snapshots-file.md) still counts.

**Test.** `a_job_is_not_outdated_by_its_own_mode_behind_a_link_or_a_rename`.

**Found by.** An independent test of the fixes to jobs and batch scripts.
