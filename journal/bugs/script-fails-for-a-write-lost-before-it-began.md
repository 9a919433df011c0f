# A script fails for a write that its disk had lost before it began

**Showed.** A disk lost another program's write and was mended, before the worker was even started. All three tasks of a later array were `FAILED` with "may have saved wrong bytes". No earlier release has this.

**Cause.** [Scripts ask their disks](script-commits-zeros-that-its-scratch-disk-lost.md) by `syncfs`, which also reports a failure from before its descriptor was opened, if no `syncfs` has reported it yet.

**Tried and undone.** `4c45eefb` synced both disks before an ordinary script started, and dropped that answer. An independent test showed that this hid a loss from [a requeued script](lost-workers-script-keeps-zeros.md), which then completed with zeros.
Dropping the answer only before a job's first run has not been tried.

**Fix.** [A probe](../asking-without-flushing.md) reports only losses after it was made, and a disk gets a new one after each loss. That hides nothing from a requeued script, which has [committed no zeros](lost-workers-script-keeps-zeros.md).

**Test.** `work_does_not_fail_for_a_write_that_was_lost_before_it_began`.

**Found by.** An independent test of the fixes to jobs and batch scripts.
