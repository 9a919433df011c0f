# A file of very many scattered pieces could not be copied

**Showed.** A file got 100,000 small writes, 64 KiB apart, in ten transactions. `cp` of it was refused as too large a transaction.

**Cause.** A copy wrote the row of every piece in its own commit, whose size is limited. A file can outgrow that over several.

**Fix.** The coordinator writes the extents of a copy that is too large ahead of the commit, 4,096 in a batch, into [an
era](scattered-file-cannot-be-truncated.md) of the file that does not exist yet. The commit adopts them with one row. If it fails, or the
coordinator does, a chore drops them. The transaction still holds each piece in memory, so it may copy 1,048,576 of them this way, and
beyond that is refused with a message that says so. To have no limit, files would have to share their maps of extents, which was not tried.

**Test.** `a_file_of_more_pieces_than_a_commit_holds_can_be_copied_cut_and_replaced` was seen to fail without the fix. Two tests in
`scattered.rs` cover a copy that is edited before its commit, and what is abandoned or left by a failover. The reproduction now exits 0.
The simulator's files are too small for this, so it ran 1,500 seeds once with every copy staged, two extents at a time, and every
truncation beginning an era. None failed, and none left anything staged.

**Cost.** A new table in the store. Such a commit takes a round of commit for each 4,096 extents, and counts as one of its user's long ones.
A step that copies may hold up to 256 MiB before it is charged to its user.

**Attempt to break it.** An independent review copied 150,000 pieces on a real cluster, and during the staging killed the coordinator twice,
killed the client, aborted the transaction and removed the original. Each copy was whole or absent, `fsck` was healthy, and every block was
freed in the end. A random workload that stages among other commits, chores, compaction and failovers, and a mode of the simulator, are now
in the suite. No count of references went wrong in them. But [a copy of a busy file starved](copy-of-busy-file-starves.md), so now only what
does not fit is staged. The limit was [lifted later](million-pieces-cannot-be-copied.md), with that on room. On namenodes of 512 MiB, thirty copies
of 110,000 pieces ran three at a time. Two were made and the rest refused, and afterwards all was freed. They were refused with most of the
disks free: a copy must find room for all its rows at every round, at about 1 KiB each, though it has been charged for those that are
staged.

**Found by.** The independent reviews of `e9bd3a6`, which left no script for it.
