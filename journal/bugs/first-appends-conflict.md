# Two appends to a missing file conflicted

**Showed.** In a fault run of three minutes, 14 transactions that only appended or wrote lost a conflict. Each appended to a file that no acknowledged commit had yet made. Nothing was lost.

**Cause.** Such an append makes the file, which counted as having found its name free.

**Fix.** Such a file is merged at the commit, as missing parents are: its edits go to the rival's. That needs a rival that is newer than the snapshot and that the user may write, and a transaction that has done nothing else to its own file.
The commit waits for a lease on the rival's. [Tasks](tasks-first-appends-conflict.md) still conflict.

**Test.** `appends_and_writes_that_make_the_same_file_all_commit`, and the two after it. The fault check no longer passes over this case.
`a_commit_that_lost_a_conflict_is_told_so_even_if_it_is_sent_again` got its conflict from this bug, and now looks for the file first.

**Found by.** The fault check, once it [judged appenders' conflicts](../reviews/strict-checks.md).
