# A restore that was resumed within a split round gave wrong times

**Showed.** It exited 0, and some files had the time of the restore.

**Cause.** [Splitting a round](verified-point-is-too-large-to-restore.md) let some attributes commit early. The next run wrote the round's bytes again, and skipped those.

**Fix.** The bytes are not written once any of that has committed.

**Cost.** None.

**Test.** `a_round_that_was_split_and_is_resumed_keeps_its_times`.

**Found by.** An independent test of the fixes to backups.
