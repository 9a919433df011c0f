# Another disk at the target's path left a point without its packs

**Showed.** While `create` waited on a full disk, another target's disk was mounted there for some seconds. `create` exited 0, and neither its point nor the next could be restored.

**Cause.** A write checked only that some label was there. The packs were listed before publishing only after a draft.

**Fix.** Every request to a folder, a read or a deletion too, counts only if the label is the one that was opened, before it and after. With no label it waits, and with another it fails. At first it waited for that too, and a service then never took to a new disk. A clone of the disk has the same label,
so a run also finds each of its own packs before it publishes.
That comes between two readings of the catalog, since the test once failed when it came earlier: the packs had probably been found on the clone, just before that was unmounted.

**Cost.** Two reads of the label for each request to a folder. A run reads the pages that it has written once more.

**Test.** `no_point_lacks_packs_for_another_disk_having_been_mounted_for_a_while`.

**Found by.** An independent test of the operator's tools.
