# Finalizing passes over a disk that cannot be marked (open)

**Showed.** One disk of a datanode with several refused its new mark. `upgrade finalize` exited 0 after 10 s without naming it, so the old program would open that folder (U3). It stops when it hears a namenode.

**Cause.** [The process waits only so long](finalize-leaves-disks-unmarked.md), since otherwise one bad disk would keep all its others in the old format. Its log has a warning, and it goes on trying.

**Fix.** None has been built. A node's answer to `admin upgrade` would have to name such disks, which is a change to the wire.

**Test.** [`finalize-passes-a-disk-that-cannot-be-marked`](../../bugs/open/finalize-passes-a-disk-that-cannot-be-marked), which is expected to fail.

**Found by** an independent test of that fix.
