# A user could commit a block whose copies held different bytes

**Showed.** A writer gave one datanode one text, and two others a text with the same CRC-32. It committed, with or without the odd receipt,
and another user's `cp` of the file read as either text. `fsck` saw nothing.

**Cause.** Receipts, reports and repairs compared a CRC of the chunks' CRCs.

**Fix.** A block's checksum is now 152 bits of BLAKE3 over its stored bytes and its table of chunks. Each datanode computes it from what it
is sent. Receipts that differ commit nothing, and a copy that differs from its block's row is deleted. Reads still check CRCs.

**Test.** `hostile/twins.rs` has both cases, and both were seen to fail without the fix. The reproduction speaks the old format, so it can
no longer tell.

**Cost.** The wire, the namenodes' store (format 5) and the datanodes' slots (version 3) change. A block's row grows by about 15 bytes, as
does each copy in a datanode's memory. The writer, each datanode and the scrubber hash every stored byte; that was not measured.

**Attempt to break it.** An independent review carried the reproduction over to the new wire format, and it exits 0. It also sent the odd
text under the others' digest, and all 60 reads gave one text.

**Found by.** The independent reviews of `e9bd3a6`.
