# A script fails for a write that its disk had lost before it began (open)

**Showed.** A disk lost another program's write and was mended, before the worker was even started. All three tasks of a later array were `FAILED` with "may have saved wrong bytes". No earlier release has this.

**Cause.** [Scripts ask their disks](script-commits-zeros-that-its-scratch-disk-lost.md) by `syncfs`, which also reports a failure from before its descriptor was opened, if no `syncfs` has reported it yet.

**Tried and undone.** `4c45eefb` synced both disks before an ordinary script started, and dropped that answer. An independent test showed that this hid a loss from [a requeued script](lost-workers-script-keeps-zeros.md), which then completed with zeros.
Dropping the answer only before a job's first run has not been tried.

**Test.** [A script](../../bugs/open/script-fails-for-a-write-lost-before-it-began).

**Found by.** An independent test of the fixes to jobs and batch scripts.
