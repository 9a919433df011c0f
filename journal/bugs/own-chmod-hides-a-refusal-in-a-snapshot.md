# A job's own `chmod` hides a refusal that it met in a snapshot

**Showed.** Another closed a file for a moment, so a task was refused `cat --at` of a link to it. The task also set the mode of that file's folder, from 755 to 750. The job was up to date, with the output `refused`. With no link 0.6.0 does so too.

**Cause.** `follow_own_rights` takes a changed answer for the job's own if the job has set the mode of any inode on the way, and the others are as they were at its start. It does not ask whether the task's answer was the one that held then, or whether that mode changes the answer.

**Fix.** The task's answer must also be the one that the job's own snapshot gives for the same file, which has the rights of the job's start. A named snapshot can only refuse more than those do, so if the two agree the task met no later change.
Behind a link the bug came with [an earlier fix](own-chmod-hides-new-rights-behind-a-link-in-a-snapshot.md).

**Cost.** One more request for each such path. A job that changes its own rights to what it read with `--at` is now stale in three cases that have no proof:

- It changed them twice, and a task read in between.
- The named snapshot refused something that was allowed at the job's start.
- It closed a folder, and the file behind that had been renamed or removed since the named snapshot.

**Test.** `a_jobs_own_mode_hides_no_refusal_that_others_caused_for_a_moment_in_a_snapshot`.

**Found by.** An independent test of the fixes to jobs and batch scripts.
