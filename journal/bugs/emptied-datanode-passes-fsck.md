# A datanode whose folder had been emptied signed receipts, and passed `fsck`

**Showed.** It went on using the removed files that it had open. After its restart and one more loss, data from before and after
was gone.

**Cause.** Nothing looked a segment up by its name once it was open.

**Fix.** No receipt is signed for a copy in a file that has no name: the datanode stops. `fsck`, the scrubber and a probe open
each segment by name, and call its copies corrupt if it is gone. A datanode also stops within 5 s if its segments' folder is gone.
A probe writes the file `filesystem` again if it is missing.

**Test.** `no_receipt_is_signed_for_a_copy_in_a_removed_file`, `fsck_notices_segments_that_were_removed` and
`wait_safe_notices_an_emptied_folder`, in `crates/app/cli/tests/program/datanode_disks.rs`. All failed without the fix. The
reproduction then passed.

**Cost.** One `fstat` for each new copy, and one `open` for each that is verified.

**Attempt to break it.** An independent review reran the reproduction, which passed. Beyond that it only read the code, and found
nothing.

**Found by.** The independent reviews of `e9bd3a6`.
