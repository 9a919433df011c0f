# What a task wrote in the folder above `$PACTFS_OUT` was thrown away

**Showed.** A task stored its result as `$(dirname $PACTFS_OUT)/qc/a.txt`, meaning a folder beside the published one, and removed its input. The job exited 0.

**Cause.** That is the job's own folder, which goes when the job ends. [The earlier fix](missing-slash-loses-results.md) went by the spelling of the name.

**Fix.** A task's commit is refused if it leaves a file, or moves an older folder, anywhere in that folder but the output. The check runs before the worker adds its own records there.

**Test.** `what_is_meant_for_the_folder_above_the_output_is_not_thrown_away` and `no_file_may_be_left_in_a_jobs_folder_outside_its_output` failed without the fix.

**Cost.** Tasks can no longer pass scratch files to each other there, which no document offered.

**Attempt to break it.** An independent review tried, on real processes, `..` on a mount, a hard link, a link to that folder, the folder of records, a map of a job with reduces, and moving the output aside for a new one.
All were refused. [Links and empty folders](links-above-the-output-are-lost.md) were not.

**Found by.** An independent review; see [jobs-fixes](../reviews/jobs-fixes.md).
