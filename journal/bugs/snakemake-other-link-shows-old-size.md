# In a Snakemake rule, a file's other hard link shows its old size and mode

**Showed.** After `printf + >> a`, `stat` of another name of that file gives the old size until the job commits. So it is with times and modes, and `chmod 755 a; cp a2 n` stores `n` with the old mode.

**Cause.** The overlay copies each name up apart.

**Fix.** None. Failing on every lookup of another name refused a plain append, since Snakemake looks up the names in its working folder itself. Left to try: with no caching of such files' attributes, the worker would see a `stat` that comes after the copy-up.

**Test.** A case of `test_a_files_other_hard_link_has_what_it_would_on_a_disk`.

**Found by.** Reading, and an independent test for the stored mode.

**Ended in 0.8.0.** Rules run on [a mount of their transaction](../snakemake.md#a-mount-in-place-of-the-overlay), and the overlay is gone.
