# A `prune` that failed had already dropped the sound points

**Showed.** One byte of the newest point had rotted. `prune --keep 1` exited 1, and the two older points could no longer be restored.

**Cause.** It changed the catalog before it read the points that stay. It never read their files' bytes at all, so with a rotten pack it did the same and exited 0.

**Fix.** It verifies every point that stays, and then drops the others by their ids. A failure after that exits 3.

**Cost.** A `prune` that drops a point reads as much as `verify`. Reading only what the dropped points lack is not enough: an older one may be the last without a rotten file.

**Test.** `no_point_is_pruned_unless_those_that_stay_are_sound`, which fails on release 0.4.0.

**Found by.** An independent test of the operator's tools.
