# Short blocks that a clone shared are not joined once it has gone (open)

**Showed.** A file of short blocks that was to be coded had a copy for 15 s. After that was removed it stayed in three copies.

**Cause.** Compaction passes over shared blocks, and takes the file off its queue. A block does not know which files use it, so nothing can queue the one that is left.

**Fix.** None was built. To keep such files queued would scan every cloned one every 5 s. Left to try: a slower queue of their own.

**Cost.** None.

**Test.** [A script](../../bugs/open/clone-leaves-short-blocks-unjoined).

**Found by.** An independent test of blocks and datanodes.
