# A Parquet dataset conflicted with its own commit

**Showed.** One that was written and read in a transaction raised `Conflict` after the commit.

**Cause.** The commit gives the same bytes another version.

**Fix.** The footer of an uncommitted file is hashed, and a new version passes if it has the same footer. That costs one more read of such a footer.

**Test.** `test_a_dataset_outlasts_the_commit_of_its_own_file`.

**Found by.** An independent test of [the fix that caused it](read-parquet-mixes-two-versions.md). No release had it.
