# A coded file's short blocks were never joined

**Showed.** Tiny appends were compacted into blocks that were still too small to code, and never looked at again.

**Cause.** A run ends at 2,048 extents, and the file left the queue after one pass.

**Fix.** A swap that leaves a short block queues the file again. **Left:** blocks that a clone shared during the pass are [not joined once it has gone](clone-leaves-short-blocks-unjoined.md).

**Cost.** One more look at such a file.

**Test.** `a_file_stays_queued_if_compaction_leaves_it_blocks_that_are_still_short`, which failed before.

**Found by.** An independent test of blocks and datanodes.
