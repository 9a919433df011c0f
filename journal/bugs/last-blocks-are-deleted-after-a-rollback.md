# A rollback of the last half second deleted its blocks with no alarm

**Showed.** Every namenode was restored from a copy that lacked only the last commit, made within half a second of a power cut. Its block was deleted once its session had expired. That takes more lost disks than the guarantees assume.

**Cause.** Every disk that ran was then byte for byte as it would be if the writer had died just before its commit. No rule at the start can tell the two apart, so the evidence must be written after the commit and before it is confirmed.

**Fix.** From format 7 the answer to a commit of new blocks carries a signed [mark](../witnesses.md). The client takes it to the holders of its last block, and reports success once one has synced it. So a paused datanode delays nothing.
If none answers within 2 s the client reports success all the same, since the commit stands. [What no datanode has heard of](rollback-that-no-datanode-heard-of.md) is listed by itself.

**Cost.** A commit that stores bytes takes one more round trip, and one more fsync on two or three datanodes. Commits that wait together share it. On a hard disk that would about double the time of a small write, by reckoning.
In development builds on a busy machine, the median of 500 appends went from 9.9, 10.9 and 10.8 ms to 12.1, 11.7 and 11.8.

**Test.** `a_commit_that_was_confirmed_just_as_the_power_failed_tells_of_a_rollback`, in the simulator.

**Found by.** The design of [witnesses](../witnesses.md).
