# A job is stale by its own `chmod` behind a link or a rename (open)

**Showed.** A task read a file through a link with `--at` and set today's mode of that file, and the job was stale. It is so too if the task renames the file, or if a later job of its chain sets the mode. 0.6.0 is right in all three.

**Cause.** Rights in a snapshot are now compared, also [behind links](job-misses-rights-behind-a-link-in-a-snapshot.md). But [the job's own changes](job-is-stale-by-its-own-chmod-of-a-snapshots-file.md) are looked for only on the path and its parents.

**Fix.** None has been tried. Tasks would have to record the inodes that decide those rights. The comparison stays, since without it a job is wrongly up to date.

**Test.** [A script](../../bugs/open/job-is-stale-by-its-own-chmod-behind-a-link-or-rename).

**Found by.** An independent test of the fixes to jobs and batch scripts.
