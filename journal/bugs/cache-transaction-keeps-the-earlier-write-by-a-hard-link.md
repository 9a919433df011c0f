# A cache's transaction kept the earlier write by a hard link

**Showed.** After writes to `/a`, its hard link `/b` and `/a` again, the second was stored. A read by the other name missed a write, in 0.6.0 too.

**Cause.** A path kept its first place in the order of upload, and drafts were found only by path.

**Fix.** Files are uploaded in the order of their last closes, and a read of a hard-linked file takes the last draft of its inode.

**Cost.** One more `stat` for each write in that transaction, and two for each read once a hard link has been written.

**Test.** `test_in_a_caches_transaction_the_last_write_by_any_hard_link_counts`.

**Found by.** An independent test of [the caches' new writers](../python-caches.md).
