# A job's own `chmod` hides a refusal that it met in a snapshot (open)

**Showed.** Another closed a file for a moment, so a task was refused `cat --at` of a link to it. The task also set the mode of that file's folder, from 755 to 750. The job was up to date, with the output `refused`. With no link 0.6.0 does so too.

**Cause.** `follow_own_rights` takes a changed answer for the job's own if the job has set the mode of any inode on the way, and the others are as they were at its start. It does not ask whether the task's answer was the one that held then, or whether that mode changes the answer.

**Fix.** None has been tried. The task's answer would have to be compared with that at the job's start, but a snapshot answers only by today's rights.
Behind a link it came with [an earlier fix](own-chmod-hides-new-rights-behind-a-link-in-a-snapshot.md). That stays, since the bug that it mended gave the same wrong answer with no change being set back.

**Test.** [A script](../../bugs/open/own-chmod-hides-a-refusal-in-a-snapshot).

**Found by.** An independent test of the fixes to jobs and batch scripts.
