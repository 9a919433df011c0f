# A drain stalled on a file that only a snapshot held, and did not name it

**Showed.** A file with four copies was removed after a snapshot. The drain of one of four datanodes had not ended after 25 s. It named a block, but no file or snapshot. With no snapshot it took seconds.

**Cause.** The block still wants four copies, and `set-copies` needs a live path.

**Fix.** The drain, and `wait-safe`, now name the snapshots that keep the block which they wait for. It may be coded, too. They still wait: to give the copy up would leave the snapshot's file less safe than its owner asked.

**Cost.** One pass over the superseded versions for each such block, 16 pages to a request.

**Test.** `a_drain_and_wait_safe_name_the_snapshots_whose_file_wants_too_many_copies`.

**Found by.** [A review](../reviews/testers.md).
