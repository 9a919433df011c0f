# Running a job again hid where the files that it had removed were kept

**Showed.** A submitted job removed a file and failed. Its user had waited only for the job after it, and ran the first again. That complained of the missing file, and no
command named the folder that kept it any more. Over a glob, the new job would have published without that sample, and said nothing.

**Cause.** Only the failed job's status named the folder, and a new job of that name replaces the status.

**Fix.** When a job ends, its warning names the folders of earlier jobs of its name that are still there. The warning of a job that can be resumed also said that
its folder stays until it is removed. It now says that publication ends that, and to bring files back only if the job will not be resumed, which is refused afterwards.

**Test.** `a_job_tells_of_what_earlier_jobs_of_its_name_have_left` failed without the fix.

**Cost.** One listing as each job ends. If the namenodes do not answer it, that job leaves the warning out.

**Attempt to break it.** An independent review ran a job again after one failure and after seven, and once more when it was up to date. Each time it named the folders, or five and that there were more. Another user's job
of that name was told nothing, and he was refused her status. Names that differ only in spaces or dots are told of each other's folders too, which hides nothing.

**Found by.** An independent review; see [jobs-fixes](../reviews/jobs-fixes.md).
