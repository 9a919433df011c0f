# A Snakemake rule that writes a file and puts it back reads old bytes by another link

**Showed.** A rule saves a file, overwrites it, runs a tool that reads its other hard link, and puts it back. The output is made from the old bytes, and commits.

**Cause.** The overlay copies each name up apart.

**Fix.** None. See [the rule that was tried and undone](../snakemake.md#hard-links), and what is left to try. That rule missed this case too.

**Test.** A case of `test_a_files_other_hard_link_has_what_it_would_on_a_disk`.

**Found by.** An independent test of the clients.

**Ended in 0.8.0.** Rules run on [a mount of their transaction](../snakemake.md#a-mount-in-place-of-the-overlay), and the overlay is gone.
