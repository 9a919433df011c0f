# A backup that waited for its target missed a restore of the metadata

**Showed.** The backup service was waiting for a read-only or full target when the namenodes were restored from an older backup. Once the target was mended it added a point of the rolled-back filesystem, and went on. No command was refused, and `status` gave no alert. `prune` then deleted the only copy of what the cluster had lost.

**Cause.** A run looked for the last point's witness before it entered the catalog, which waits without limit. It took its snapshot afterwards, and did not look again.

**Fix.** It looks for the witnesses of its base and its draft again once it has its snapshot. A restore after that takes the snapshot away, which fails the run too.

**Test.** `a_run_that_waits_for_its_target_makes_no_point_of_a_cluster_that_was_restored_meanwhile`.

**Found by.** An independent test of the operator's tools.
