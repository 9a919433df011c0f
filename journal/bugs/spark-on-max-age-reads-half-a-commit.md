# Spark reads half a commit on a mount with --max-age (open)

**Showed.** One partition had been read, and another client then added a file to each of two. A reader of the table counted 3 rows, between the 2 before and the 4 after.

**Cause.** The mount remembers each folder's listing from a moment of its own. Both listings of the double collect come from that memory, so they agree.

**Fix.** None has been tried. Only a lock makes a mount forget. A reader may have no file of its own to lock, would need one on each executor that lists, and would hold up writers by locking the table's.
A call that makes the mount forget, such as a read of a special attribute, would do. To refuse such mounts would fail readers of tables that nobody is changing.

**Test.** `test_a_mount_that_remembers_listings_shows_anothers_commit_whole`, which is expected to fail.

**Found by.** An independent test of the clients and connectors.
