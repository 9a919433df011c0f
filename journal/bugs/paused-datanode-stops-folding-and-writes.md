# A paused datanode stopped all folding, and then writes

**Showed.** One of five datanodes was paused during a fold. No file was folded for ten minutes, and commits to a busy file hung.

**Cause.** A gathering waited 5 s for each source block that named that datanode first. Its deadline covered only the giving of the order, and no round began until the last had ended.

**Fix.** [The rule](../waits.md). A datanode tries last the addresses that have lately been silent. The deadline covers the whole gathering: 30 s for a fold, and 10 minutes for compaction. Rounds go on beside up to eight slow files.

**Cost.** A fold whose gathering takes over 30 s writes extents instead, which compaction joins later.

**Test.** `a_datanode_that_stays_silent_does_not_keep_a_file_from_being_gathered` in the simulator, which failed before. `a_slow_gathering_holds_up_no_other_file_and_is_done_without_in_the_end` covers the deadline and the rounds; it was corrected after the fix, and has not been seen to fail for that reason.

**Found by.** An independent test of blocks and datanodes.
