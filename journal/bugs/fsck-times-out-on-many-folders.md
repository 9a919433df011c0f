# `fsck` could time out on a sound cluster that was nearly all folders

**Showed.** With a million folders, no files and `--timeout 1s`, it exited 1.

**Cause.** [Its extra time](fsck-times-out-on-large-namespace.md) went by files and blocks, and no answer of the coordinator's counts folders.

**Fix.** The comparison runs by itself and the client polls it, as it does for the blocks, so no time is guessed. Both polls now answer within 0.1 s; that for the blocks took 1 s, which was all of the shortest timeouts.
With no deadline, a disk that hangs would have held `fsck` for ever, so a namenode gives up a read after 20 s, as a datanode does.

**Test.** `comparing_many_rows_may_take_longer_than_the_timeout` now polls for twice the timeout, where it used to claim ten million files and allow ten tries. `fsck_waits_for_a_comparison_that_outlasts_its_timeout` slows the disks in the simulator.

**Cost.** A failover begins the comparison again. A disk that hangs after it has been read, while its digest is made, [still held `fsck`](hung-digest-holds-fsck.md).

**Attempt to break it.** None yet.

**Found by.** An independent tester of recent fixes.
