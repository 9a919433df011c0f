# One user's deep tree stopped all backups

**Showed.** After 57,000 nested folders were made, `create` had made no point in two minutes.

**Cause.** The comparison of snapshots went to the bottom, in quadratic time, for names that a point then leaves out.

**Fix.** It stops at the same length of path as the walk does.

**Cost.** None.

**Test.** `a_tree_of_any_depth_delays_no_point`, which fails on release 0.4.0.

**Found by.** An independent test of the operator's tools.
