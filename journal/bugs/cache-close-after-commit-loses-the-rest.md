# A write after a cached file's `commit` was lost

**Showed.** A write after a cached file's `commit` was lost.

**Cause.** The draft counted as uploaded, but stayed open.

**Fix.** The upload closes the draft, so a later write raises `ValueError`.

**Test.** `test_a_file_takes_no_write_after_its_commit`.

**Found by.** An independent test of the clients.
