# On full datanodes a job could go on for ever

**Showed.** An independent review found it by reading. If each attempt at a task lasts until its duplicate has begun, all but the first are duplicates.

**Cause.** Since [an earlier fix](duplicates-use-up-retries.md), a duplicate that found no room counted toward no limit, and the wait between attempts stops growing at 256 s.

**Fix.** A task also fails at twice the limit, 18 shortages or 200 interruptions, whichever attempts met them.

**Test.** `a_chain_of_duplicates_that_find_no_room_ends`, in `crates/jobs/scheduler/src/tests/backoff.rs`, failed without the fix.

**Cost.** None.

**Attempt to break it.** An independent review played random histories of attempts that overlap. A scripted chain did end, but after 38 minutes where four are promised,
so [the count has been replaced](duplicates-put-off-failure-on-full-datanodes.md).

**Found by.** An independent review; see [blocks-fixes](../reviews/blocks-fixes.md).
