# Fifteen datanodes on twelve machines leave blocks uncoded (open)

**Showed.** With four datanodes on one machine, blocks stay in copies.

**Cause.** A block's copies take the only datanodes of machines that its fragments need.

**Fix.** Making the fragments in crowded places first [was unsafe](last-copy-goes-beside-crowded-fragments.md). Letting a datanode hold both a copy and a fragment has not been tried.

**Test.** [A script](../../bugs/open/uneven-machines-cannot-code).

**Found by.** An independent test of the fixes to blocks, coding and snapshots.
