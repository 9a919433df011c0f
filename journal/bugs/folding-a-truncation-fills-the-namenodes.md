# Folding a truncation filled the namenodes

**Showed.** A file of two million extents that a snapshot saw was truncated. Its fold filled all namenodes, and not even `snapshot delete` could commit.

**Cause.** A step counted the rows that it replaced as freed. While a pin sees them they take more room than before. Compaction and relinking asked for no room at all.

**Fix.** All three count a replaced row that a pin may see as growth, and wait while that would use the reserve.

**Cost.** On full namenodes such files stay unfolded or fragmented until the snapshot goes.

**Test.** `on_full_namenodes_a_truncation_is_folded_only_once_no_snapshot_sees_its_extents` and `nor_is_a_file_compacted_before_that` in the simulator. Both failed before.

**Found by.** An independent test of the core.
