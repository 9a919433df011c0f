# Checking a tree kept the whole path of every folder that was still to be listed

**Showed.** An independent review found it by reading. A job's record can ask about a whole tree, which its submitter can then give a million folders below a path of 4 KB. It was not tried on a cluster.

**Cause.** The folders that were waiting had no bound.

**Fix.** They take at most 64 MiB, which is more than any tree that a record was made of. Beyond that the check is refused.

**Test.** `a_tree_is_not_gone_through_if_its_folders_would_fill_the_memory`, in `crates/jobs/job-api/src/reads/digests.rs`. It failed without the fix.

**Cost.** If a tree has grown so much since the job, the job must be submitted with `--again`.

**Attempt to break it.** An independent review only read it. No sound job fails for it as it ends: a tree that is too large for this check is too large for a record, and that is found first and only makes the record partial.

**Found by.** An independent review; see [security-fixes](../reviews/security-fixes.md).
