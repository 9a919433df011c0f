# A worker that may not mount showed its tasks the commands of one that may

**Showed.** Two workers of a cluster ran on one machine, one of them without `CAP_SYS_ADMIN`. Its task printed a word of another user's command on the other worker.

**Cause.** Only workers that cannot hide processes [take turns](unprivileged-worker-shows-commands.md).

**Fix.** A worker refuses to start while one of its cluster that is of the other kind runs on the machine.

**Test.** `a_worker_that_hides_processes_and_one_that_cannot_do_not_share_a_machine`, in `crates/app/cli/tests/program/jobs/accounts.rs`. It failed without the fix. In the script that
showed the bug, the second worker was then refused.

**Cost.** To give that right or take it away, all of a cluster's workers on the machine must stop. Workers that do not share `/var/lib/pactfs-accounts` know nothing of each other.
Another cluster's tasks on a worker that may not mount can see commands, as can everyone who logs in to the machine.

**Attempt to break it.** An independent review started one worker of each kind at the same moment, five times, with the same range or different ones, and killed the survivor each time. Just one ran every time,
and either kind could follow the other.

**Found by.** An independent review; see [blocks-fixes](../reviews/blocks-fixes.md).
