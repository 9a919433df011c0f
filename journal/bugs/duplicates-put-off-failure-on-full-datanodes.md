# On full datanodes a task with duplicates took 45 minutes to fail, not four

**Showed.** In a scripted chain of duplicates the task failed after 2,304 s. The documents had been changed to allow that.

**Cause.** [Two](duplicates-use-up-retries.md) [fixes](chain-of-duplicates-never-ends.md) let every duplicate double the wait, while only every second one counted toward the limit.

**Fix.** The wait and the limit go by one count. An attempt adds to it unless it was already running when the last one that counted ended, and then it calls for no new wait.
The times are those of the timeline, so a successor counts alike, and no clock matters to a task without duplicates. Interruptions are counted in the same way.
If only duplicates used up the count, and the attempt that outlasted them ends for another reason, the task has one more try.

**Test.** `on_full_datanodes_a_task_waits_about_four_minutes_however_it_is_duplicated` plays 100 random histories, and holds each to between 255 s and that plus the attempts' own time.
It failed without the fix. So did `a_chain_of_duplicates_that_find_no_room_ends`, which now bounds the time too. The tests of the two earlier bugs pass.

**Cost.** None.

**Attempt to break it.** An independent review only read it, and reran `brief-full-datanodes-fail-job` and the tests of the earlier bugs. No duplicate starts once the count is used up, so the last wait of nothing cannot make a loop.

**Found by.** An independent attempt to break [an earlier fix](chain-of-duplicates-never-ends.md).
