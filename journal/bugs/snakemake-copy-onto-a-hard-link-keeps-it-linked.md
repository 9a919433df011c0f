# A Snakemake rule's `cp -a` onto a hard link can leave it linked

**Showed.** After `cp a n; printf + >> n; cp -a n a`, the other names of `a` have the addition. On a disk `cp -a` unlinks a target that has other names.

**Cause.** The snapshot shows one link, since the overlay does not mark its copy of a file that has more. So `cp -a` writes in place, and leaves just what an append does.

**Fix.** None. See [the rule that was tried and undone](../snakemake.md#hard-links), and what is left to try.

**Test.** A case of `test_a_files_other_hard_link_has_what_it_would_on_a_disk`.

**Found by.** Reading.

**Ended in 0.8.0.** Rules run on [a mount of their transaction](../snakemake.md#a-mount-in-place-of-the-overlay), and the overlay is gone.
