# A namenode whose disk was still slow was admitted again, and stalled writes for over a second

**Showed.** `one_namenode_with_a_hung_disk_or_no_power_stalls_writes_for_under_a_second` failed from seed 21, after other changes had moved the simulator's schedule. Two of 720 seeds did.

**Cause.** The time that a namenode reports for its writes fades. While it fetched a checkpoint it wrote nothing to its log, so it came to look sound. Admitting it, and evicting it again, took half a second each.

**Fix.** One that is no member, and whose last write was slow, tries its disk again after an idle second. Such a trial does not hold up catching up.

**Test.** That test, unchanged. Its script then kept within the second from all 720 seeds. A disk that is slow only now and then can still pass a trial.

**Cost.** A slow disk outside the view gets a small write each second.

**Attempt to break it.** The same cause was found independently, and a very similar fix tried. `a_namenode_is_admitted_again_only_once_its_disk_is_quick` came of that. It fails with no fix, and
passes with this one. With writes of anything up to 3 s, the other fix let the namenode in after a single quick trial, and by reading so can this one. Writes then stall once more.

**Found by.** The project's own tests.
