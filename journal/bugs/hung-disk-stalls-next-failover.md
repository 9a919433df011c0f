# A failover waited 30 s for a hung disk, beside two healthy namenodes

**Showed.** The only namenode that could write had proposed a view with the hung one, and went on waiting when the third came back.

**Cause.** A round that awaited a disk which it could not do without never asked whether that was still so.

**Fix.** Such a round fails as soon as a new plan would have no stalled member. Giving up a round is a step that the model already allows at any time.

**Test.** `a_failover_stops_waiting_for_a_hung_disk_once_another_namenode_is_here` in `commit/tests/protocol/disks.rs`, which failed without the fix.
The reproduction exits 0, with a wait of 80 ms.

**Cost.** None known.

**Attempt to break it.** An independent review reran the reproduction, which exits 0, and read the fix. It tried no variants.

**Found by.** The independent reviews of `e9bd3a6`.
