# One failed read of a block's last copy stopped its repair for good

**Showed.** With two copies, one datanode was lost, and one read of the other failed for a passing reason. After 150 s no second copy had been ordered. An `fsck` set it going.

**Cause.** A lone copy that was taken for corrupt was never read again.

**Fix.** Its holder is told to read it again, as is done when there are several.

**Test.** `the_last_copy_is_read_again_after_one_read_of_it_has_failed` failed without the fix. The reproduction now exits 0.

**Cost.** A lone copy that really is corrupt was read again at each retry, until [a later fix](lone-corrupt-copy-is-read-without-end.md).

**Attempt to break it.** An independent tester reran the reproduction, which passed. With 52 lone copies of 1 MiB that really were corrupt, their datanode read about 63 MiB/s without a pause for the minute that it was watched, and its log grew to 4,500 lines; before the fix it read about 100 MiB in that minute, and logged 159. It did not try whether that delays other repairs.

**Found by.** An independent tester of the core.
