# A job with `replace = true` destroyed what its task had moved into place with a folder further up

**Showed.** With the output `/new/d`, a task's `mv /raw /new` passed the check, so publication would have removed what had been `/raw/d`. So did a link from `/new` to `/raw`.

**Cause.** [The check](replacing-destroys-what-tasks-put-there.md) looked only at the names that the task had given, and `d` had kept its own.

**Fix.** It also compares what the output's path leads to with what it led to in the task's snapshot. If they differ, that counts as put there.

**Test.** `nothing_may_be_brought_to_the_outputs_path_with_a_folder_or_link_above_it` failed without the fix.

**Cost.** One more walk of a path for each commit of such a job.

**Attempt to break it.** An independent review tried the move and the link on real processes, by command and on a mount. All four were refused and lost nothing, and a move of a folder without the output's name published.
[A file that was made there meanwhile](file-made-in-moving-folder-is-replaced.md) was lost.

**Found by.** An independent review; see [jobs-fixes](../reviews/jobs-fixes.md).
