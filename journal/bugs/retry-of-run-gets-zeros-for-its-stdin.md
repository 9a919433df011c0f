# A retry of `run` got zeros for its stdin, and committed them

**Showed.** The disk of `$TMPDIR` lost one writeback. After a conflict, `run --retries` fed its next try zeros in place of the pipe's bytes, committed them and exited 0.

**Cause.** The recording had no checksums.

**Fix.** It is written in chunks of 256 KiB, whose checksums stay in memory. No byte is played before its chunk has been checked, and a mismatch ends `run` with nothing committed.

**Cost.** A recorded pipe is hashed, and takes 128 KiB of memory for each GiB. That was not timed.

**Test.** `it_gives_back_what_was_appended_and_nothing_that_the_disk_has_lost`.

**Found by.** An independent test of the core, with a disk that loses a writeback.
