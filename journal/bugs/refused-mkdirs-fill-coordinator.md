# A refused `mkdir -p` stayed in the coordinator's memory, uncounted

**Showed.** One user grew the coordinator by 2 GiB with deep paths in three open transactions.

**Cause.** A failed step took back its rows, but not the note of which of its folders could be merged with a rival's.

**Fix.** It takes that back too. What is left belongs to rows that are counted.

**Test.** `the_folders_of_a_step_that_fails_are_not_remembered` was seen to fail without the fix. The reproduction now exits 0, with the coordinator 537 MiB larger.

**Cost.** None.

**Attempt to break it.** An independent review reran the reproduction, in which the coordinator grew by 465 MiB. Reading what else a failed
step costs found [work that was not charged](failed-steps-are-not-charged.md), which is fixed.

**Found by.** The independent reviews of `e9bd3a6`.
