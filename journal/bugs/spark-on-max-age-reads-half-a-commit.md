# Spark reads half a commit on a mount with --max-age

**Showed.** One partition had been read, and another client then added a file to each of two. A reader of the table counted 3 rows, between the 2 before and the 4 after.

**Cause.** The mount remembers each folder's listing from a moment of its own. Both listings of the double collect come from that memory, so they agree.

**Fix.** [Leases on folders](../folder-leases.md) have replaced `--max-age`. A commit recalls all the folders that it changes before anybody can see it.

**Test.** `test_a_mount_that_remembers_listings_shows_anothers_commit_whole`, and the simulator's `--leases`.

**Found by.** An independent test of the clients and connectors.
