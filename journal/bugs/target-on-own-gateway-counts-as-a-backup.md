# A bucket on the cluster's own gateway counted as a backup

**Showed.** Points were made and verified on the disks that they were to outlive, and each saved the one before.

**Cause.** The check looked for a folder that a run makes only in a local target.

**Fix.** If the cluster has the target's label at the bucket's path, the run stores a new object and looks for that.

**Cost.** One `stat` for each run.

**Test.** `a_bucket_on_the_clusters_own_gateway_is_no_target`, which failed before.

**Found by.** An independent test of the operator's tools.
