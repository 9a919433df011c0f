# A job's own `chmod` hides another's of what it read in a snapshot (open)

**Showed.** A task set the mode of `/proj`, and was refused `cat --at v1 /proj/current`, a link to a closed file. Another opened that file up before the job ended, and the job was up to date.
It is so too with no link, if the file has been renamed since the snapshot. 0.6.0 is wrong in both cases.

**Cause.** `follow_own_rights` [takes new rights for the job's own](job-is-stale-by-its-own-chmod-of-a-snapshots-file.md) after checking the path's parents in today's tree, and not the inodes that decide them.

**Fix.** None has been tried. Tasks would have to record those inodes. Without `follow_own_rights` the renamed file's case is right, but a job is stale by its own plain `chmod`, which it was not in 0.6.0.

**Test.** [A script](../../bugs/open/own-chmod-hides-new-rights-behind-a-link-in-a-snapshot).

**Found by.** An independent test of the fixes to jobs and batch scripts.
