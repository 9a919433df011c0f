# Jobs that had already been submitted could use up the namenodes' reserve

**Showed.** 200 jobs were submitted, the namenodes reached their reserve, and the jobs failed noisily. All that they printed was committed. One user may have 1,000 jobs, and each could add over 128 KiB, or
rewrite a spec of 64 KiB for each of 100 jobs that it waited for. Enough of them would leave no room for a removal. The test stops short of that.

**Cause.** What the scheduler writes as a node is never refused. It was bounded for each job, but users choose how many jobs there are.

**Fix.** All jobs together have a credit of 1 MiB for last lines, seals, manifests, reads and rewritten specs (`jobs/scheduler/ledger.rs`). Beyond it those are commits that can be refused.
The credit is renewed whenever lines are saved in such a commit, which shows that there is room. Without room, last lines are left out, and a job waits for its seal, its manifest or its start.

**Test.** `many_jobs_that_were_submitted_in_time_cannot_use_up_the_reserve` in `cli/tests/program/namenode_room.rs`, which failed without the fix. `jobs_that_find_no_room_for_their_seals_wait_for_it_and_can_be_cancelled` sees that the fix fails no job.
`cli/tests/program/namenode_jobs.rs` does so for the waits for a manifest and for a start.

**Cost.** On full namenodes, jobs beyond the credit lose their last attempts' lines, and one that was to be resumed with another must be resumed by hand. A failed or finished job may wait four minutes
to store what it read, and then goes without. Each job's final status still goes into the reserve, since a job must be able to end. That replaces a record, and frees its pin.

**Attempt to break it.** An independent review had more of a user's jobs wait for their starts and manifests than there was credit for, and cancelled one. The rest published once there was room, and no pin was left.
By reading, one user can spend all of the credit, but that holds up others only while no task could commit anyway. The credit [missed the errors in final statuses](failed-jobs-statuses-use-up-reserve.md).

**Found by.** An independent review; see [namenodes-fixes](../reviews/namenodes-fixes.md).
