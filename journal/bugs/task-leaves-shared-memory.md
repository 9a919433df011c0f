# What a task leaves in `/dev/shm` outlives its job (open)

**Showed.** A task wrote a file in `/dev/shm`. After the job had ended, the file still took its worker's memory.

**Cause.** All tasks share the machine's `/dev/shm`, and nothing removes what they leave there.

**Fix.** None has been tried. [A review](../reviews/security-fixes.md) decided against a private one for each task, which would hide an index that a site has put there.

**Test.** `bugs/open/task-leaves-shared-memory`.

**Cost.** None.

**Attempt to break it.** None yet.
