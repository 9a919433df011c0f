# The last copy went while two fragments shared a machine

**Showed.** On fifteen datanodes, four of them on one machine, blocks would for some seconds not have survived a rack and two more machines.

**Cause.** [An earlier fix](fifteen-datanodes-cannot-code.md) let a copy go if the block survived a rack and one machine, and began coding however crowded the places were.

**Fix.** A copy goes only if the block then survives a rack and two more machines. That alone left such blocks in both forms for good, so coding also begins only with one fragment on a machine and at most three in a rack.

**Cost.** [Such a cluster cannot code](uneven-machines-cannot-code.md), as before that fix.

**Test.** `fifteen_datanodes_can_code_in_seven_racks_or_six` now fails if it sees crowded fragments with no copy.

**Found by.** An independent test of the fixes to blocks, coding and snapshots.
