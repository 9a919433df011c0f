# A user could use up the namenodes' reserve by resuming a job that kept failing

**Showed.** With the namenodes down to their reserve, `job resume` ran the job again. Each time that it ended, up to 128 KiB of what its attempts had printed was committed.

**Cause.** The scheduler resumed and retired jobs as a node, which is never refused. Sessions and outcomes [were already charged](renewals-fill-namenode-disks.md).

**Fix.** Resuming is refused as submitting is. Jobs that only waited for a resumed one still follow it. A job must always be able to end, so its last lines still go with that commit.
But beyond 8 KiB their text is saved first, in a commit that can be refused, and is left out if it is.

**Test.** `a_job_that_fails_and_is_resumed_cannot_use_up_the_reserve` in `cli/tests/program/namenode_room.rs`. Without the fix it failed, since the job was resumed.

**Cost.** A job that ends on full namenodes loses some of its attempts' stderr, but none of their lines. One that ends with much unsaved text takes one more commit. What jobs that were
already submitted could put in the reserve [has been bounded since](submitted-jobs-use-up-reserve.md).

**Attempt to break it.** An independent review only read the change and ran its test.

**Found by.** The independent reviews of `e9bd3a6`, which left no script for it.
