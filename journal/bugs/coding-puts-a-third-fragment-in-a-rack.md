# Coding put a third fragment in a rack though there was room

**Showed.** On fifteen datanodes in six or seven racks, a rack had three fragments of a block for some seconds. O23 says that none does while there is room.

**Cause.** [An earlier fix](fifteen-datanodes-cannot-code.md) made the fragments around the block's copies, wherever those were.

**Fix.** Before any fragment is made, a copy is moved if that leaves one more place, and the copies stay as far apart. Only if no such move is left is there no room. That is so in racks of 4, 3, 2, 2, 2 and 2 machines,
since copies that span three racks are never brought into two. The earlier way then applies.

**Cost.** In such small clusters up to three copies of a block are moved. It is proved once, and not up to four times.

**Test.** `fifteen_datanodes_can_code_in_seven_racks_or_six` now fails at any third fragment. `copies_that_cannot_move_aside_go_only_once_the_fragments_are_spread` has the other case.

**Found by.** A comparison of the promises with the manual.
