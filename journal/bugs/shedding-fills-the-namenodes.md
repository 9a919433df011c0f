# Shedding a snapshot can fill small namenodes to the last byte (open)

**Showed.** A scheduled snapshot kept a removed tree of 4 KiB links, and a user filled namenodes of 48 MiB. The snapshot was shed, and within about a second free room fell from 14.7 MiB to none, so the store could not be flushed.
Removals still committed, but writes were refused for the 25 s that were tried. On disks of 128 MiB it fell to 1.6 MiB, and recovered. Release 0.6.0 has it too.

**Cause.** Not confirmed. Once the pin is gone, taking the tree apart or pruning its versions may land in one flush that is far larger than `admit_upkeep` charges for. Pruning is not charged at all.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/shedding-fills-the-namenodes).

**Found by.** An independent test of the fixes to the namenodes.
