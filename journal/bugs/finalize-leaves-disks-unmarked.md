# Finalizing did not mark the folders of a datanode with several disks

**Showed.** After `upgrade finalize` those folders kept the old mark until their process was restarted, so the old program opened one and started (U3, O14).

**Cause.** Such a process marked a disk only as it opened it.

**Fix.** Each disk has a task that keeps its mark in step. The process waits for those before it adopts a new format, for at most 10 s, so that a failed disk cannot hold up an upgrade. That disk is marked when it takes writes again.

**Test.** `many_disks::finalizing_marks_every_folder_of_a_machine`, which fails without the fix.

**Cost.** Finalizing takes up to a second longer.

**Found by** an independent test of the operator's tools.
