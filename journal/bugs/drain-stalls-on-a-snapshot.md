# A drain stalled on a file that only a snapshot held, and did not name it

**Showed.** A file with four copies was removed after a snapshot. The drain of one of four datanodes had not ended after 25 s. It named a block, but no file or snapshot. With no snapshot it took seconds.

**Cause.** The block still wants four copies, and `set-copies` needs a live path.

**Fix.** The drain, and `wait-safe`, now name the snapshots that keep the block which they wait for. It may be coded, too. At first they still waited, since to give the copy up leaves the snapshot's file with fewer than its owner asked for.
But the only way out was then to delete the snapshot, which leaves it with none. So a drain now lowers what such a block wants to the number of datanodes that stay, though never below the cluster's usual number.
It still waits for a coded block. If a snapshot that it names is that of a backup of the metadata, it says so.

**Cost.** One pass over the superseded versions for each such block, 16 pages to a request. A copy that was given up is not made again until a file uses the block.

**Test.** `wait_safe_names_the_snapshots_whose_file_wants_too_many_copies`, and `a_drain_does_not_wait_for_extra_copies_of_a_block_that_only_snapshots_keep`.

**Found by.** [A review](../reviews/testers.md).
