# A block's last copy, if corrupt, was read again without end

**Showed.** 52 such copies were read over and over at 63 MiB/s, with 4,500 lines of log a minute.

**Cause.** Since [a fix](one-bad-read-stops-repair-for-good.md), a lone corrupt copy is read again in case it failed for a passing reason. That was done at every retry, 2 s apart.

**Fix.** The wait doubles with each reading, from 2 s to an hour.

**Test.** `a_last_copy_that_stays_corrupt_is_read_ever_less_often` counted 98 readings without the fix, where it allows about a dozen. The case of 52 copies was not run again.

**Cost.** A failure that passes is noticed after as long again as it lasted, and an hour at most. `fsck` reads the copy at once. A new coordinator starts again from 2 s.

**Attempt to break it.** An independent tester read the change, and reran the case of one passing bad read, whose block was still repaired. The rate of rereading was not measured.

**Found by.** An independent tester.
