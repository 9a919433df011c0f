# A namenode's newer commits are replaced, if the others were restored from backups and have run far past it

**Showed.** Every namenode was restored from an old backup, and they ran on. One was then given back its newer folder. The others had by then made
more commits than it had, and trimmed their logs past its position, so a checkpoint replaced its store, which was the last copy of the lost commits.
That takes more lost disks than is promised.

**Cause.** A source can tell that a namenode's last batch is not one of its own only while its log still reaches that position. Beyond that, such a
namenode looks like any that was long away.

**Fix.** None yet. A source would have to keep, with its store and its checkpoints, the position at which each epoch's batches begin. The runbook says
to decide soon, or to stop that namenode.

**Test.** `bugs/open/older-backups-overtake-newer-namenode`, which exits 1.

**Cost.** None.

**Attempt to break it.** None yet.
