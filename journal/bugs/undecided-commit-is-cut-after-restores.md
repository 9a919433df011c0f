# A namenode cuts the last copy of its last commits, if the others were restored from backups that lack only those

**Showed.** It is open, and is what [an earlier fix](older-backups-overtake-newer-namenode.md) left. The namenodes were copied, one folder was made, and all were killed. They ran again on the copies.
One was then given back its newer folder. It rejoined, and the folder that had been made was gone. The script showed this three times in three. It takes two lost disks, which is past what is promised.

**Cause.** A namenode writes down that a batch was decided with its next batch, or its next flush, within 5 s. Until then its disk holds only its vote.

**Fix.** None, and none is possible that keeps the protocol. Suppose instead that the coordinator died having sent that batch to this namenode alone, and that the others went on. Every disk is then byte for byte
as it is here, the batch was aborted, and the namenode must cut it and rejoin unaided. Only a second round of fsyncs before each acknowledgment would tell the two apart.
When the commit was followed by another, as with a command that closes its session, the namenode refused to join.

**Test.** `bugs/open/undecided-commit-is-cut-after-restores`.

**Cost.** None.

**Attempt to break it.** [A second independent review](../reviews/late-fixes.md) only reasoned about it. In the script nn1 has served on the backup meanwhile, so its newer folder could be known for a former one. But so is
any backup of nn1 that ends in an aborted batch, and that must rejoin unaided. So the two cannot be told apart.
The tail could be set aside instead of cut, with no more fsyncs for a commit. That would save its bytes, and not the commit: the namenode would still have to rejoin without it, the blocks that it
names would be collected, and ordinary failovers would leave such files, which nothing could ever show safe to delete. It has not been tried.
