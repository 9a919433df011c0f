# A mount's memory grew with every read of a file that had lost its name

**Showed.** The fix of [reader-grows-mount-memory](reader-grows-mount-memory.md) left it.

**Cause.** Such a file's transaction cannot be replaced, and kept every read for a replay.

**Fix.** A transaction that can never commit needs no read set. It keeps only the requests that change it, and replays the others as empty ones.

**Test.** `mount::open_files::so_does_reading_one_that_has_lost_its_name` failed without the fix, and passes now.
`a_removed_file_keeps_its_writes_through_a_failover` checks the replay, and passes with and without it.

**Cost.** None. A replay still takes a round trip for each past request.

**Attempt to break it.** An independent review kept six files open on a real mount after they had lost their names, there or on another mount.
Each took about 2,300 random calls, which on four of them included writes and truncations, while the coordinator was killed three times and
paused once. Every read matched a model, and no call failed. Memory was not measured again.

**Found by.** An independent review; see [mount-fixes](../reviews/mount-fixes.md).
