# Large commits fill a namenode that has little room, and it stays out (open)

**Showed.** One namenode had 60 MiB free, and three clients each copied and removed 12 MiB of rows five times. Its disk filled, with 72 MiB of log. It was still out 40 s after the load had ended.

**Cause.** By reading, a few such commits fill the disk before [a flush](tight-member-fills-its-disk-with-its-log.md) has ended. The flush then finds no room, so the log is never trimmed.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/tight-namenode-stays-out). It does not try a namenode that [fills as it starts](tight-namenode-fills-its-disk-as-it-starts.md), or that [repeats checkpoints](tight-namenode-repeats-checkpoints.md).

**Found by.** An independent attempt to break [an earlier fix](tight-member-fills-its-disk-with-its-log.md).
