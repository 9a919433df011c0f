# An administrator's slip could stop all jobs for good

**Showed.** A task of an administrator's job removed `/.pactfs/jobs/lease/1`, and no scheduler was active again. A file `.DS_Store` that an administrator put beside the lease kept a restarted cluster from coming up, and its removal was refused.

**Cause.** [The guard](removed-system-folder-mixes-up-jobs.md) left out what workers run with an administrator's rights. It also forbade removing what it allowed to be made, and a scheduler takes the first name there for the lease.

**Fix.** Neither an administrator's client nor an administrator's task can make a name among the schedulers' records. Such a task can remove or move nothing in `/.pactfs/jobs` that lies higher than what is in a job's `work`.

**Test.** `an_administrators_task_cannot_remove_the_lease_and_nothing_can_be_left_beside_it` failed without the guard on new names. Both faults were seen by script without the fix, and the stray file was refused in that script with it.

**Cost.** None.

**Attempt to break it.** An independent review had an administrator's task rename the lease, and make names in it and beside it by `mkdir -p`, `put`, `ln` and through a link, on real processes. All were refused.
Such a task could still [take another job's parts](task-takes-another-jobs-parts.md).

**Found by.** An independent review; see [jobs-fixes](../reviews/jobs-fixes.md).
