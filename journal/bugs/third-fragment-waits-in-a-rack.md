# While a block is coded on uneven racks, one rack gets three fragments (open)

**Showed.** On fifteen datanodes in racks of 4, 3, 2, 2, 2 and 2 machines, a rack has three fragments of a block for some seconds, against O23. The block keeps copies meanwhile, and survives a rack and two more machines. In 0.4.0 such blocks stayed in copies.

**Cause.** Copies [move aside](coding-puts-a-third-fragment-in-a-rack.md) only if they stay as far apart, and only two racks have a spare machine.

**Fix.** None has been tried. Bringing the copies into two racks first would do it. Not coding such blocks would too, but the manual says that fifteen datanodes are enough.

**Test.** [A script](../../bugs/open/third-fragment-waits-in-a-rack).

**Found by.** A comparison of the manual with that of 0.4.0.
