# A reduce kept 32 KiB for each tiny piece that it had read of a saved run

**Showed.** With [the indexes bounded](indexes-of-runs-fill-a-worker.md), a worker still grew to 456 MiB in a sort of 4,000 small maps. That fix has many more runs read from the filesystem.

**Cause.** A read from a datanode brings whole chunks, and each piece was a slice of those. Only its own bytes were counted against the merge's memory, and 16,384 were fetched at once.

**Fix.** Each piece is copied out, as those of shelved runs are, and a reduce fetches 256 at a time.

**Test.** `a_reduce_keeps_no_more_of_saved_runs_than_its_own_lines` failed without the fix. The worker grew by 172 MiB there, and by 18 to 26 with it. In the sort it then reached 206 MiB.

**Cost.** One more copy of what is read from saved runs, and more round trips for a reduce that reads very many. Neither was measured.

**Attempt to break it.** An independent review read it, and checked the answers of [sorts that read saved runs](indexes-of-runs-fill-a-worker.md). It measured no memory.

**Found by.** An independent attempt to break [an earlier fix](indexes-of-runs-fill-a-worker.md).
