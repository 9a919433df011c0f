# A job was called up to date though the depths of a tree that it had listed had changed

**Showed.** A task ran `pactfs ls -R` on a tree deeper than a path can reach. A folder was made at the bottom, and `job run` said that nothing had
changed.

**Cause.** The record of a tree left out what could not be named.

**Fix.** Such a record is marked as incomplete.

**Test.** `a_job_that_has_walked_a_tree_too_deep_to_name_is_not_called_up_to_date_in_error` failed without the fix.

**Cost.** Such a job can only be run afresh.

**Attempt to break it.** [An independent review](../reviews/staleness-fixes.md) only read the code and ran the test.

**Found by.** Not recorded. It was met while other bugs were being fixed.
