# An editor's temporary file beside a script outdates a job (open)

**Showed.** A task ran a Python script that imports its neighbour. A file was then made and removed in that folder, and the job was stale. 0.7.0 calls it up to date.

**Cause.** A job is [judged by versions](../up-to-date-by-version.md), and the folder that Python listed has a new one.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/editors-file-outdates-a-job), which is expected to fail.

**Found by.** [An independent review](../reviews/slow-workers-0.8.0.md).
