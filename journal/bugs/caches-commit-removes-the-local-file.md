# The path that `open_local` gives for a file written in `simplecache`'s transaction is gone after the commit (open)

**Showed.** The path that `open_local` gives for a file written in `simplecache`'s transaction is gone after the commit.

**Cause.** Readers get the draft's name, which the commit renames or removes. It worked in 0.5.0.

**Fix.** None has been tried.

**Test.** `test_a_local_file_outlasts_a_caches_commit`, which is expected to fail.

**Found by.** An independent test of the clients.
