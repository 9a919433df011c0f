# A Snakemake rule's write by a hard link that it then removes is lost

**Showed.** `a` and `b` are one file. A rule appends to `a` and removes it, and `b` never gets the append. Within the rule, `b` also reads as before.

**Cause.** The overlay copies each name up apart, and removing the name removes the copy. It then holds just what a plain removal leaves.

**Fix.** None. The overlay's `index=on` needs file handles, which a user namespace cannot open. Refusing every removal of a hard link would fail each rerun of a rule whose output is one.

**Failing such a job** refused sound rules too. See [the rule that was tried and undone](../snakemake.md#hard-links), and what is left to try.

**Test.** A case of `test_a_files_other_hard_link_has_what_it_would_on_a_disk`.

**Found by.** An independent test of the clients.

**Ended in 0.8.0.** Rules run on [a mount of their transaction](../snakemake.md#a-mount-in-place-of-the-overlay), and the overlay is gone.
