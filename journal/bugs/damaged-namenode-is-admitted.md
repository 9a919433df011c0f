# A namenode that knew its store to be damaged was admitted to a view that did not need it

**Showed.** It is one reason why [restored-live-backup-gives-wrong-answers](restored-live-backup-gives-wrong-answers.md) still saw `fsck` report a
member.

**Cause.** It stands down only once it has heard two others that are fit, and the coordinator went by that alone.

**Fix.** A plan takes in a damaged namenode only if the view would otherwise be too small. The model allows any choice of members.

**Test.** `a_namenode_that_knows_its_store_to_be_damaged_is_admitted_only_if_it_is_needed` in `commit/tests/protocol/disks.rs`, which failed without
the fix.

**Cost.** If all three stores are damaged, a view that has lost one of them stays at two members.

**Attempt to break it.** An independent review read the plan, and damaged one follower's store on a real cluster while the other was down. The damaged
one stayed a member, as it must, and a write committed. Once the other was back, `wait-safe` and `fsck` passed. That a damaged namenode is kept out
when it is not needed was only read.

**Found by.** An independent review; see [namenodes-fixes](../reviews/namenodes-fixes.md).
