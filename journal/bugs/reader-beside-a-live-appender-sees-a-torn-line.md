# A reader beside appenders and a writer in place sees a torn line (open)

**Showed.** Two mounts appended to one file, and both also stored to a mapping of it. A program that followed the file read a line that was too long. The saved file was right.

**Cause (read).** Beside a writer in place, readers share the [live node](../live-inode.md). After that moves on, the kernel can still put an append at the old end, over another mount's bytes. The append's answer waits for those pages to go, but for only 250 ms, since the purge may be waiting for that very write.

**Why it is open.** Readers would need pages of their own, as a log's have. Their mappings would then miss their own mount's stores.

**Test.** None. It showed in one of ten runs of 20 s, on an overloaded machine with failovers and pauses.

**Found by.** [An independent review](../reviews/live-inode-0.8.0.md).
