# A namenode rejoins without its last confirmed commit, and `status` is silent

**Showed.** The namenodes were restored from copies that lacked one `mkdir`, and one was then given its newer folder back. It rejoined without that commit, which it left in `log/*.cut`. That takes more lost disks than the guarantees assume.

**Cause.** Its disk holds only its vote, so the commit [looks just like an aborted one](undecided-commit-is-cut-after-restores.md).

**Fix.** `status` names the file. We had thought that it could not be told from the leavings of a failover, but the others' history tells. A cold start takes the best log of all the namenodes, and so cuts nothing.
A row now records where each reign that follows a break went on from. A cut batch that follows on from there was on a disk which that start did not see (`namenode/node/cuts.rs`). [Its blocks](last-blocks-are-deleted-after-a-rollback.md) may be gone by then.

**Test.** `cut_commits_are_recovered_any_number_of_times_through_one_namenode`.

**Cost.** A row of format 6 for each cold start. An administrator's `status` asks each member, for 0.4 s at most. It also names a file of aborted batches if their namenode was declared lost, or died at the first batch of its view.

**Found by.** An independent review of the fixes to namenodes.
