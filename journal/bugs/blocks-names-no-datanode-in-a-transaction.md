# `pactfs blocks` names no datanode for its transaction's own blocks (open)

**Showed.** Under `pactfs run`, the blocks that the transaction had written had an empty DATANODES column, and `"datanodes": []` in JSON.

**Cause.** The namenode's answer has no holders for a block that is not committed, and it is printed as it is.

**Fix.** None has been tried. It could name the holders of its receipts, or say that the block is not committed.

**Test.** [A script](../../bugs/open/blocks-names-no-datanode-in-a-transaction).

**Found by.** An independent test of the fix to `blocks`.
