# A long listing left out the names that its temporary disk had lost

**Showed.** The disk of `$TMPDIR` lost one writeback. `ls` gave 100,032 names of 150,000 and exited 0, and so did `export`.

**Cause.** A spooled page had no checksum, and zeros decode as a page with no names.

**Fix.** Each page's checksum stays in memory, and a mismatch is an error.

**Cost.** Names beyond the first 100,000 are hashed once each way. That was not timed.

**Test.** `a_page_that_the_disk_has_lost_is_an_error_and_not_an_empty_page`.

**Found by.** An independent test of the core, with a disk that loses a writeback.
