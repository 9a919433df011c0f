# In a Snakemake rule, a file's other hard link shows its old size and mode (open)

**Showed.** After `printf + >> a`, `stat` of another name of that file gives the old size until the job commits. So it is with times and modes. What is stored is right.

**Cause.** The overlay copies each name up apart.

**Fix.** [A job that opens the other name fails](../snakemake.md#hard-links). A `stat` reaches the worker only as a lookup, and Snakemake looks up the names in its working folder itself. Failing on those was tried, and refused a plain append.

**Test.** `test_another_name_shows_the_size_after_an_append`, which is expected to fail.

**Found by.** Reading, while [its family](snakemake-write-by-a-removed-link-is-lost.md) was mended.
