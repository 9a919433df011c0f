# Rot in the copies of an open transaction passed `fsck`, and was signed for

**Showed.** A datanode's disk was damaged while a transaction was open. `fsck` was clean, the restarted datanode signed again, and
the commit was acknowledged on one good copy.

**Cause.** `fsck` read only the copies that rows list. A datanode vouched from memory for what it had found at its start.

**Fix.** A check that reads now reads every copy in its range. A datanode reads a copy that an earlier process wrote before it
first signs for it, whether it is asked to sign again, is sent the block again, or is told to fetch it.

**Test.** `fsck_reads_the_copies_of_open_transactions` and `a_restarted_datanode_reads_a_copy_before_it_signs_for_it_again`, in
`crates/app/cli/tests/program/datanode_disks.rs`. Both failed without the fix. The reproduction then passed.

**Cost.** A commit after a datanode's restart waits until that has read the transaction's blocks.

**Attempt to break it.** An independent review reran the reproduction, which passed. Beyond that it only read the code, and found
nothing.

**Found by.** The independent reviews of `e9bd3a6`.
