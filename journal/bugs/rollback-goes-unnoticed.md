# Namenodes on old disks serve old rows while no datanode runs (open)

**Showed.** All three namenodes were started on old copies of their folders, before the datanodes. `ls` exited 0 without a committed file, and a `mkdir` was confirmed. That takes more lost disks than the guarantees assume.
[By design](../witnesses.md#what-marks-could-not-see), blocks of the last half second can also be deleted with no alarm. That was not tried again.

**Cause.** Only datanodes can tell that the rows are old, and a cold coordinator waits for them only for `datanode_silence`.

**Fix.** None has been tried. Waiting for a datanode would cost availability after a cold start.

**Test.** [A script](../../bugs/open/rollback-goes-unnoticed). It shows the old rows, and not the deleted blocks.

**Found by.** The design of [witnesses](../witnesses.md).
