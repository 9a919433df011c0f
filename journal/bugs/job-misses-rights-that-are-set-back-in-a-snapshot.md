# A job misses rights in a snapshot that change between two reads of one task (open)

**Showed.** A task looked at a file with `--at`, another closed it, the task's read was refused, and the other opened it again. The job was up to date.

**Cause.** A path's rights are probed only before a task first uses it.

**Fix.** None has been tried. Probing before each use would still leave a gap, so the answers themselves should be recorded.

**Test.** [A script](../../bugs/open/job-misses-rights-that-are-set-back-in-a-snapshot).

**Found by.** An independent test of the fixes to jobs and batch scripts.
