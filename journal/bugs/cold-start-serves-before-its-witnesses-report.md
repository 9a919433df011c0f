# A cold start served the older rows just before their witnesses reported

**Showed.** After a rollback, fifteen datanodes were started together. Nine that knew nothing of the newer commits reported first, and were given a mark of the older history 3 ms before the alarm.
When the newer disks were put back, they were taken for a rollback.

**Cause.** The coordinator had found all of them silent, and stopped waiting at the very report that made half.

**Fix.** While any is still down, it waits for two more heartbeats. That is no proof, and [a witness that stays away](last-blocks-are-deleted-after-a-rollback.md) is another matter.

**Cost.** Two heartbeats, in a cold start whose datanodes come late and not all.

**Test.** Seed 16 of `every_promise_holds_while_files_are_coded_and_decoded`.

**Found by.** The simulator, when a change to coding had shifted its timing.
