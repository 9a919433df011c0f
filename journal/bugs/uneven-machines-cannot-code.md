# Fifteen datanodes on twelve machines leave blocks uncoded (open)

**Showed.** With four datanodes on one machine, blocks stay in copies.

**Cause.** A block's copies take the only datanodes of machines that its fragments need.

**Fix.** Making the fragments in crowded places first [was unsafe](last-copy-goes-beside-crowded-fragments.md). Copies now [move aside](coding-puts-a-third-fragment-in-a-rack.md), which is enough if machines in three racks have a second datanode. Copies that span three racks are not brought into two, which would help where only two have.

Here no order of steps can work while a datanode holds one piece of a block. No copy goes until twelve fragments are proved, and those need all twelve machines (O23). So the three copies would all have to be on the one machine
that has datanodes to spare, and its loss would lose the block. The way out is to let a datanode hold both a copy and a fragment. That changes the key of its index, of its reports and of the rows of copies, and has not been tried.

**Test.** [A script](../../bugs/open/uneven-machines-cannot-code).

**Found by.** An independent test of the fixes to blocks, coding and snapshots.
