# Removing files that a snapshot saw filled the namenodes so far that the snapshot could not be deleted

**Showed.** A user did as the error advised. Each removal took room for the old versions and freed none, until all three disks were full.

**Cause.** The reserve exempted every removal.

**Fix.** Once the reserve is reached, a removal is weighed. If a named snapshot or a lasting pin sees most of the rows that it gives up, it is charged
4 KiB a row against the first half of the reserve, and refused beyond that with a message that says what to delete. Other removals, and deleting a
snapshot, always pass. For a disk that something else has filled, see [full-namenodes-take-no-removal](full-namenodes-take-no-removal.md).

**Test.** `removals_that_a_snapshot_makes_useless_leave_room_to_delete_it` in `cli/tests/program/namenode_room.rs`, which failed without the fix. The
reproduction exits 0.

**Cost.** Such a removal may now be refused. A truncation is weighed as one row, however many extents it drops.

**Attempt to break it.** An independent review reran the reproduction, which exits 0, and read the fix. It tried no variants.
A fault run found [held-back-removal-does-not-wait](held-back-removal-does-not-wait.md).

**Found by.** The independent reviews of `e9bd3a6`.
