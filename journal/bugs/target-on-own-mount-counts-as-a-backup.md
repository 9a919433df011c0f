# A target on the cluster's own mount counted as a backup

**Showed.** `create` succeeded, and `status` showed the target.

**Cause.** Nothing looked where the folder was stored.

**Fix.** A run makes its folder of packs before it takes its snapshot, and fails if that folder is in the snapshot. The table of mounts could not have told this cluster from another.

**Cost.** Such a target is refused.

**Test.** `a_target_on_the_clusters_own_mount_is_refused`, which fails on release 0.4.0.

**Found by.** [An independent test of the ways back](../reviews/going-back.md).
