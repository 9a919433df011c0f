# Unread copies still took the place of good ones, if they spread a block or another holder was away

**Showed.** As in [the bug before](returning-copies-displace-good-ones.md), with a good holder away for 7 s, or the good copies on one machine. 433 to 815 of 12,000 blocks went with one more disk.

**Cause.** In those cases the returning copy is rightly kept. But it was counted on without having been read.

**Fix.** A datanode reads each copy that a check found unlisted and that it was told to keep, before it says that the check has ended. Until then it is not trusted, so no good copy is given up for one of its own, and `wait-safe` waits.

**Test.** `a_datanode_that_was_given_up_reads_the_copies_that_it_brings_back` failed without the fix. The reproduction now exits 0 in both its modes.
`a_check_finds_missing_unlisted_and_corrupt_copies_in_its_range_alone` had demanded that a check end before the verdict, and [now demands that it does not](../reviews/changed-tests.md).

**Cost.** After a datanode that was written off returns, `wait-safe` waits for it to read all that it keeps. If it restarts meanwhile, it reads all that it has, since [a later fix](restart-lets-unread-copies-displace-good-ones.md).

**Attempt to break it.** An independent tester found that nothing was lost in the reproduction's mode `wider`, also when the coordinator was restarted while the datanode read its copies. When the datanode itself was restarted during that reading, `wait-safe` passed, and 638 and 683 of 12,000 blocks went with one more disk (restart-lets-unread-copies-displace-good-ones).

**Found by.** An independent tester of the fix before it.
