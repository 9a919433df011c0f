# A dead datanode's rounded room stops shedding (open)

**Showed.** A datanode with 0.9 of a block free died with the coordinator. Of the other two, one was full and one roomy. Writes were refused, and no scheduled snapshot was shed.

**Cause.** Its row has its free room plus a quarter of a block, and may have half a block too much. So it is taken to bring back room for a block. A datanode that fills by itself stops with anything under a block free.

**Fix.** None has been tried. The row could be rounded no further than to just under a block while the datanode has no room for one, and be written when that changes.

**Test.** [A script](../../bugs/slow/rounded-room-stops-shedding).

**Found by.** An independent test of the fixes to snapshots' room.
