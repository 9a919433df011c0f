# A change in the very batch that commits a task is taken for the task's own (open)

**Showed.** A task read and truncated a file, and another client emptied it, both while the namenodes were paused. The job was afterwards called up to
date.

**Cause.** A file's version is the last batch that changed it, and a batch holds many commits.

**Fix.** None. [Comparing batches](rewritten-file-changed-before-job-ends.md) narrowed the gap from the job's whole life to one batch. Closing it
needs each file's version to name the transaction as well, in the namenodes' rows and in `Stat`. That has not been tried.

**Test.** `bugs/open/rewritten-file-changed-in-same-batch` showed it in two runs of three.

**Cost.** None.

**Attempt to break it.** None yet.
