# Two transactions that checked a file's version both committed

**Showed.** Each found the `version` that it knew, and overwrote the file with as many bytes. Both committed, and the first one's bytes were lost.

**Cause.** `stat` took the version from the file's row of activity, and noted no read. Only the size was validated.

**Fix.** The commit [validates each field by its value](../validated-fields.md).

**Cost.** Whoever is told a version conflicts with every write to that file, even if it ignores the version.

**Test.** `fields::a_transaction_that_commits_would_have_been_told_the_same_at_its_commit` and `conflicts::a_conflict_says_which_path_was_read_and_how_and_who_changed_it`, in the namespace.

**Found by.** An independent test of transactions, on `caa620de`.
