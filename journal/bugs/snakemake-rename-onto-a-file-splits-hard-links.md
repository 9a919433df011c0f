# A Snakemake rule's `mv` onto a file can split hard links

**Showed.** `mv staged mine` parted `staged` from its other name. `shutil.copy2` onto a hard-linked file does not reach that file's other name.

**Cause.** Both leave the source's `user.pactfs.version` on the target, so neither was taken for what it was.

**Fix.** The snapshot gives each file a second attribute, whose name depends on whether it has other names. A copy leaves the target's in place, and a rename does not. That proves a rename if no other hard-linked file has left a name. Workers need release 0.6.0.

**Still open** otherwise: the file is stored as a copy, and its other names keep their bytes. Writing such a copy in place, and failing when in doubt, [overwrote backups and refused sound rules](snakemake-cp-a-overwrites-a-hard-linked-backup.md). `cp -a` and `shutil.copy2` leave the same in the overlay, and differ on a disk.

**Failing such a job** refused sound rules too. See [the rule that was tried and undone](../snakemake.md#hard-links), and what is left to try.

**Test.** `test_a_files_other_hard_link_has_what_it_would_on_a_disk`, whose case `mv b a` is expected to fail.

**Found by.** An independent test of the clients.

**Ended in 0.8.0.** Rules run on [a mount of their transaction](../snakemake.md#a-mount-in-place-of-the-overlay), and the overlay is gone.
