# One bad sector in a segment's table leaked the whole segment

**Showed.** One page of a segment's table could not be read. The datanode stopped, and was restarted. The segment still held 25 MiB 35 s after the only file had been removed, and neither `fsck` nor `status` told of it. A segment can have 4 GiB.

**Cause.** `Segments::recover` goes on after a failed read of a table, and nothing records, retries or removes that segment.

**Fix.** The datanode reports that it has such segments. The coordinator then runs the survey of `wait-safe`, and once that passes tells the same process to remove them. Until then they stay, since the
next start may read the table, and it may list a block's last copy. A datanode whose disk fails to record a deletion still stops.

**Cost.** A field in reports and one in orders, in format 6. A segment stays for as long as `wait-safe` would wait.

**Test.** `an_unreadable_segment_goes_only_once_no_block_could_need_it` and `a_segment_whose_table_cannot_be_read_is_reported_and_goes_when_that_is_ordered`.

**Found by.** An independent test of the core, on failing disks.
