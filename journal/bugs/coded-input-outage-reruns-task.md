# A task did not wait for the holders of a coded block

**Showed.** Five holders were away for 50 s. The attempt was thrown away after 30 s.

**Cause.** The other holders could not decode, and answered that they were busy. The reader let that override the outage.

**Fix.** Such an answer is an outage too, if fewer than eight holders are up.

**Cost.** None.

**Test.** `coding::a_task_waits_for_the_holders_of_a_coded_block`.

**Missed at first.** An independent test of the fix paused the holders. The others then gave no answer in time, which now counts as the outage too.

**Found by.** An independent test of blocks, on `caa620de`.
