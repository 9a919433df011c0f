# Room that is kept for one user's tasks fails another's job on its quota (open)

**Showed.** New: the program from before maps' output gave way passes. It takes no fault. Bob's own maps' output and his reduce fill a scratch disk, so that output gives way. While he has a job that shuffles, that worker then keeps runs on no more than 40% of its disk. Alice's maps print more than her quota, and would fit the disk. Their output now goes to the filesystem, which her quota refuses, and her job fails for good.

**Cause.** crates/jobs/shuffle/src/run.rs, `disk_has_room`. A run that the filesystem refuses does not fall back on the room that is kept for tasks.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/room-kept-for-tasks-fails-a-job-over-its-quota), which is expected to fail.

**Found by.** An independent test of the fixes to the core.
