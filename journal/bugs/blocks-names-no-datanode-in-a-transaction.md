# `pactfs blocks` names no datanode for its transaction's own blocks

**Showed.** Under `pactfs run`, the blocks that the transaction had written had an empty DATANODES column, and `"datanodes": []` in JSON.

**Cause.** The namenode's answer has no holders for a block that is not committed, and it is printed as it is.

**Fix.** None has been tried. It could name the holders of its receipts, or say that the block is not committed.

**Test.** A test of `pactfs run`.

**Found by.** An independent test of the fix to `blocks`.

**Ended in 0.8.0.** `blocks` says that such a block is not committed.
