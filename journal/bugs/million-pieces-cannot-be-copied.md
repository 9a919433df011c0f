# A file of over a million scattered pieces could not be copied

**Showed.** A file got 1,060,000 small writes, 64 KiB apart, in 53 transactions. `cp` of it was refused, and changed nothing.

**Cause.** A transaction held each piece of a copy in the coordinator's memory, and could take 256 MiB for that.

**Fix.** A copy of over 4,096 pieces holds none of them, only a *loan*: the original's number, and how far it shows. The transaction reads
the copy through that, beneath its own edits, and a copy of the copy has the same loan. [Staging](scattered-file-cannot-be-copied.md) and
the commit take the pieces from the original's newest rows, whose blocks are alive whatever has become of the snapshot. That is right
because any change to the original's bytes, or to the path that led to it, is a conflict, which each round and the commit check first, at
the cost of a row. A copy also no longer needs room on the namenodes for the rows that it has staged already.

**Test.** `a_file_of_more_pieces_than_a_commit_holds_can_be_copied_cut_and_replaced` now also copies 1,200,000 pieces in one transaction,
which it aborts, and was seen to fail on the program from before. The reproduction exits 0.
`so_are_copies_that_only_borrow_their_originals_extents` races copies of copies, edits of both files in the same and in other transactions,
aborts, compaction between rounds, pruning and failovers against the model and a serial twin, and recounts all references after every batch.
The suite runs 60 seeds of each of its four settings, and 1,200 were run once. It caught four mistakes that were planted, and the new tests
in `scattered.rs` a fifth. On a real cluster, copies of 160,000 pieces met four kills and two pauses of the coordinator, a killed client, a
timeout, a write to the original and its removal, at random moments. Each was whole or absent, as its exit status said, and in the end every
block was freed.

**Cost.** No format changes. Such a copy now conflicts with any write to its original, even one that its own transaction has written over,
and its commit counts as one of its user's long ones. It takes a round of commit for each 4,096 pieces, so a very large one needs a longer
`--timeout`.

**Attempt to break it.** An independent review reran the reproduction, and made over 350 copies of another user's files of 6,000 to 115,000
pieces on real clusters, with edits, reads and copies of the copy in the same transaction. Before or during each commit the original was
written, cut, moved, removed or closed, or a node was killed or paused. Every copy had the bytes of a plain model or was absent, none lost a
conflict without cause, and no block was left at the end. It also tried `run --mount`, tasks, and namenodes that filled up during a copy.
Copies of a file that was being appended to starved no more than with `4fc7029`. It found nothing.

**Found by.** An independent review; see [commands-fixes](../reviews/commands-fixes.md).
