# After a failover, a reader on a mount holds up `forget` (open)

**Showed.** A datanode had died, and all was repaired. With a file open on a mount for reading across a failover, `admin forget` waited 70 s, and passed once the file was closed. `drain` waited too. No data is at risk. It is new with [an earlier fix](failover-lets-drain-pass-open-blocks.md).

**Cause.** `has_inherited_writers` (`namenode/sessions.rs`) counts an older transaction as a writer unless this coordinator has seen it claim to be read-only. Whether the mount's is unseen or makes no such claim has not been found out.

**Fix.** Still open, and none has been tried. The earlier fix stays, since without it `forget` can give up the last copy of an open transaction's block.

**Test.** `bugs/open/reader-holds-up-forget-after-failover` is expected to fail.

**Cost.** None.

**Attempt to break it.** There is no fix to break.

**Found by.** An independent tester of recent fixes.
