# `prune` could not make room in a full target

**Showed.** It failed with "No space left on device".

**Cause.** It must write a catalog before it deletes anything.

**Fix.** A run keeps an object of spare room, which is deleted when a catalog is refused. If a target is full without one, `prune` deletes first and writes the catalog afterwards.

**Cost.** 16 KiB or more. If `prune` is killed in that second case, `list` and `verify` miss the dropped points until it is run again.

**Test.** `a_target_with_no_byte_free_can_be_pruned_with_or_without_its_spare_room`, which fails on release 0.4.0.

**Found by.** An independent test of the operator's tools.
