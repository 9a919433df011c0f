# A sound point was too large to restore

**Showed.** `restore` failed every time with "changes more than 24 MiB of metadata", for clones that went to a cluster with smaller blocks, and for 25,000 hard links to a very long path.

**Cause.** A round is bounded by its rows and bytes, but not by extents or paths, and was one transaction.

**Fix.** A transaction that is refused for its size is halved, and the draft's note counts the operations that are done. The rounds are the same, so a draft of 0.6.0 is resumed.

**Cost.** The refused tries.

**Test.** `a_round_that_is_too_large_for_one_transaction_is_restored_in_several`.

**Found by.** An independent test of the operator's tools.
