# A Snakemake rule's `mv` onto a file split hard links

**Showed.** `mv staged mine` parted `staged` from its other name. `shutil.copy2` onto a hard-linked file did not reach that file's other name.

**Cause.** Both leave the source's `user.pactfs.version` on the target, so neither was taken for what it was.

**Fix.** The worker's record tells which of the two was copied up, so the rename is stored as one. The copy fails the job: `cp -a` and `shutil.copy2` leave the same in the overlay, and differ on a disk. Writing it in place [overwrote backups](snakemake-cp-a-overwrites-a-hard-linked-backup.md). See [the rule, and what it refuses](../snakemake.md#hard-links).

**Test.** `test_a_files_other_hard_link_has_what_it_would_on_a_disk` and the next.

**Found by.** An independent test of the clients.
