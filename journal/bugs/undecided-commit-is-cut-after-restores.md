# A namenode cut the last copy of its last commits, if the others were restored from backups that lack only those

**Showed.** It is what [an earlier fix](older-backups-overtake-newer-namenode.md) left. The namenodes were copied, one folder was made, and all were killed. They ran again on the copies.
One was then given back its newer folder. It rejoined, and the folder that had been made was gone. The script showed this three times in three. It takes two lost disks, which is past what is promised.

**Cause.** A namenode writes down that a batch was decided with its next batch, or its next flush, within 5 s. Until then its disk holds only its vote.

**Fix.** Before undecided batches leave a log, it copies them to `log/*.cut`, and never deletes that (`replica/log/cut.rs`). It does so when other batches replace them, when a checkpoint does whose source lacks them,
and when a log that was set aside is deleted. The copy is a whole segment, and the runbook says how to return to its commits from the backup.

It still rejoins without them, and it cannot refuse. Suppose instead that the coordinator died having sent that batch to this namenode alone, and that the others went on. Every disk is then byte for byte
as it is here, the batch was aborted, and the namenode must rejoin unaided. Only a second round of fsyncs before each acknowledgment would tell the two apart.

**Test.** The three tests `a_commit_that_looks_aborted_can_be_recovered_after_…` in `replica/tests/cluster.rs`, one for each way, which follow the runbook. All failed without the fix.
The first case was run three times more. The namenode rejoined as before, and each time the runbook brought the folder back, with the copy put into a different namenode's backup.

**Cost.** A failover that aborts batches leaves a file as large as they were, at most those in flight, until an operator removes it. Writing it takes two fsyncs on the namenode that returns.
One that has no room for it stays out, and says that its disk is full. Only the namenode's log tells of the file, since most are of aborted batches.

**Attempt to break it.** An independent tester killed and paused namenodes 67 times under ten writers: all 56,044 confirmed files were whole, and seven `.cut` files of at most 1.1 KB were left. The runbook brought the last commit back the first time, but a second recovery on the same namenode did not, five times of five, since its backup already had segment 100000000000 and a later one ([second-cut-file-is-not-recovered](second-cut-file-is-not-recovered.md)).

**Found by.** An independent review of the fixes to namenodes.
