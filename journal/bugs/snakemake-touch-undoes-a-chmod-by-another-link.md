# A Snakemake rule's `touch` or `chmod` undoes its `chmod` by another hard link

**Showed.** After `chmod 600 a; touch a2` the file can keep its old mode. After `chmod 600 a; chmod 644 a2` it has the first.

**Cause.** Each name's copy is stored with its own mode, and the overlay keeps no order.

**Fix.** None. See [the rule that was tried and undone](../snakemake.md#hard-links), and what is left to try.

**Test.** `test_the_last_chmod_counts_by_whichever_hard_link_it_is_made`.

**Found by.** A new test of its family.

**Ended in 0.8.0.** Rules run on [a mount of their transaction](../snakemake.md#a-mount-in-place-of-the-overlay), and the overlay is gone.
