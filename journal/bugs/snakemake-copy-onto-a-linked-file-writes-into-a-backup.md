# A Snakemake rule's copy onto a hard link overwrites a backup

**Showed.** With `a` and `c` both hard-linked, `cp -a a c; rm a; mv c n; echo new > n` overwrites the other name of `a`. `cp -a` of a new file onto a hard link overwrites its other names too.

**Cause.** The first is taken for a rename, and the second for a write in place.

**Fix.** None. See [the rule that was tried and undone](../snakemake.md#hard-links), and what is left to try.

**Test.** Two cases of `test_a_files_other_hard_link_has_what_it_would_on_a_disk`.

**Found by.** An independent test of the clients.

**Ended in 0.8.0.** Rules run on [a mount of their transaction](../snakemake.md#a-mount-in-place-of-the-overlay), and the overlay is gone.
