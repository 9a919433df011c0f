# A job's own `chmod` hid another's of what it read in a snapshot

**Showed.** A task set the mode of `/proj`, and was refused `cat --at v1 /proj/current`, a link to a closed file. Another opened that file up before the job ended, and the job was up to date.
It was so too with no link, if the file had been renamed since the snapshot. 0.6.0 is wrong in both cases.

**Cause.** `follow_own_rights` [took new rights for the job's own](job-is-stale-by-its-own-chmod-of-a-snapshots-file.md) after checking the path's parents in today's tree, and not the inodes that decide them.

**Fix.** The scheduler walks the path in the snapshot, through its links, and finds each inode where it is today. New rights are the job's own only if it has changed one of those inodes,
nobody else has changed any, and all were within reach both when it began and when it ended. Tasks record nothing new.

**Test.** `a_jobs_own_mode_hides_no_change_that_others_make_to_its_rights_in_a_snapshot`.

**Cost.** A request for each name on such a path. A job is stale once if a task was refused by a closed folder that the job then opened, or if it changed the rights behind a link that has since been removed.

**Tried since.** An independent test found that it caused two bugs, and judged neither worse than this one: [a hidden refusal](own-chmod-hides-a-refusal-in-a-snapshot.md), and [needless staleness](job-is-stale-by-its-own-chmod-behind-a-replaced-link.md). The first has been fixed.

**Found by.** An independent test of the fixes to jobs and batch scripts.
