# `fsck` never ended if a namenode's disk hung while its digest was made

**Showed.** The comparison of the replicas waited until that namenode was stopped, and every later one waited behind it.

**Cause.** A digest [has no time limit](fsck-times-out-on-many-folders.md), and the namenode's heartbeats go on.

**Fix.** A namenode whose read hangs leaves the view, and the comparison now fails when one of its members has left.

**Test.** `a_comparison_ends_though_a_disk_hangs_while_its_digest_is_made` in `replica/tests/cluster.rs`.

**Cost.** `fsck` must be run again after any eviction during the digests.

**Found by.** Reading that earlier fix.
