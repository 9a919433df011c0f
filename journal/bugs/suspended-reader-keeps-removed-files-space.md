# A suspended reader kept a removed file's space

**Showed.** Readers were suspended, and their file removed. `df` showed nothing used, but the disks got none of its 200 MiB back.

**Cause.** A part that is being sent keeps its segment open. A segment's last copies were freed by unlinking it, with no holes punched.

**Fix.** Holes are punched for those too, so a stopped reader keeps only the segment's table. We gave the sending no deadline, since that would cut off a reader that is only slow.

**Cost.** One more call for each segment that is removed.

**Test.** `a_reader_that_has_stopped_within_a_lent_part_keeps_no_room_of_a_removed_segment`, which failed before.

**Found by.** An independent test of blocks and datanodes.
