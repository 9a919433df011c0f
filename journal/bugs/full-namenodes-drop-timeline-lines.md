# A job's timeline lost the attempts that ended while the namenodes were full

**Showed.** Its counts of attempts and conflicts came out wrong, even after a brief shortage.

**Cause.** The scheduler dropped lines at the first refusal, so that they could not pile up.

**Fix.** It keeps up to 1 MiB of them for each job, and tries again. Beyond that, or if the job ends while there is still no room and they exceed the
128 KiB that go with its last commit, lines are still left out.

**Test.** `attempts_that_end_while_there_is_no_room_are_in_the_jobs_logs_once_there_is` in `cli/tests/program/namenode_room.rs`, which failed without
the fix. There was no script.

**Cost.** Up to 1 MiB of the scheduler's memory for each job.

**Attempt to break it.** An independent review only read the fix, and found nothing.

**Found by.** The independent reviews of `e9bd3a6`, which left no script for it.
