# A Snakemake rule's `mv` of a folder splits its hard links

**Showed.** Each hard-linked file in the folder became a separate file of the submitter's.

**Cause.** In the overlay `mv` copies a folder and removes it, which leaves just what `cp -a` and `rm -r` leave.

**Fix.** None. Taking it for a rename kept a deliberate copy linked to its original, which a later edit then destroyed. Joining only the names within the folder [lost a `chmod`, and joined names that the rule had parted](snakemake-moved-folder-loses-a-chmod.md).

**Failing such a job** refused sound rules too. See [the rule that was tried and undone](../snakemake.md#hard-links), and what is left to try.

**Test.** `test_a_moved_folder_keeps_its_hard_links`.

**Found by.** An independent test of the clients.

**Ended in 0.8.0.** Rules run on [a mount of their transaction](../snakemake.md#a-mount-in-place-of-the-overlay), and the overlay is gone.
