# A job could be neither resumed nor joined if one task had looked at 2,000 paths

**Showed.** A task looked up 2,500 names, as importing a large Python environment does. `job resume` was refused though nothing had changed, and the
finished tasks' work was of no use. job-life.md lists the reasons for a refusal, and this is not among them.

**Cause.** What a task had read had to fit in the note of its record.

**Fix.** A list of over 128 KiB goes into a file of the job's, in the task's own commit, and the note has its hash. The scheduler reads it with the
submitter's rights. What is left is a bound on memory, without which a task could fill its worker's: about 130,000 paths for a task, and 350,000
different ones for a job.

**Test.** `tasks_that_look_at_thousands_of_paths_are_resumed_and_joined` looks through `data` and through the transaction. It failed without the fix.

**Cost.** The format of tasks' records has changed. Such a task stores one more file, and its job reads all of those before it publishes. A task can
make its worker hold some tens of MiB more.

**Attempt to break it.** [An independent review](../reviews/staleness-fixes.md) removed the file, made it a terabyte long, and put a link and a folder in
its place. Each job published, and was then called stale. The record outlived restarts of every scheduler and namenode, and went with its job.

**Found by.** Not recorded. It was met while other bugs were being fixed.
