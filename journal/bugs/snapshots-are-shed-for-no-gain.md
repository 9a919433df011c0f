# Scheduled snapshots were shed for bytes that another snapshot kept

**Showed.** On full disks all but the newest went, and nothing was freed.

**Cause.** All pinned bytes counted as a gain.

**Fix.** Only blocks count that no file, no other named snapshot and not the newest scheduled one uses.

**Cost.** While disks are short and much is pinned, the coordinator may read all superseded versions at each look, and makes no scheduled snapshot meanwhile.

**Test.** `none_is_shed_for_bytes_that_another_snapshot_keeps`.

**Found by.** An independent test of the operator's tools.
