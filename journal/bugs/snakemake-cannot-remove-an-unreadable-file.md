# A Snakemake rule cannot remove a file that its submitter may not read

**Showed.** A rule's `rm -rf` of a folder fails its job if the submitter may remove a file there but not read it. Nothing changes. In 0.4.0 the job succeeded, and left that file in silence.

**Cause.** A removal must not take a file that another has rewritten since the snapshot. The version is an extended attribute, which only a reader may ask for.

**Fix.** None has been tried. The snapshot could tell the version by the folder, as `ls --json` does.

**Test.** `test_a_rule_removes_a_file_that_the_submitter_may_remove_but_not_read`.

**Found by.** A comparison of the manual with that of 0.4.0.

**Ended in 0.8.0.** Rules run on [a mount of their transaction](../snakemake.md#a-mount-in-place-of-the-overlay), and the overlay is gone.
