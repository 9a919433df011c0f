# A writable descriptor stayed stale after a change of mode

**Showed.** It saw one more update and then none, and its next write was lost.

**Cause.** A lease that was denied counted as held, and so was never recalled.

**Fix.** It counts as not held, so the node has a watch.

**Cost.** Such a descriptor asks for the lease, and commits, at each write.

**Test.** `mount::like_a_disk::a_descriptor_whose_user_may_no_longer_take_the_lease_sees_every_change`, which failed before.

**Found by.** An independent test of the mount.
