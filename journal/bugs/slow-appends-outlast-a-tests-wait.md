# Two tests waited for more compaction than slow appends bring about

**Showed.** `a_coordinator_on_older_rows_keeps_the_blocks_of_sessions_that_it_never_opened` failed once in its set-up, at a load of about 500: its log was never compacted to 8 blocks.

**Cause.** If its 64 appends take over about 15 s, compaction runs among them, and the rest are too few to queue the file again. With slowed appends, 11 to 18 blocks stayed in three runs of eight.

**Fix.** Both tests need only that some compaction has happened, and now wait for that.

**Test.** Those two. [An independent review](../reviews/changed-tests.md) judged the change.

**Cost.** None.

**Attempt to break it.** None.

**Found by.** The project's own tests.
