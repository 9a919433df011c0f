# A Snakemake rule's `mv` or `cp -a` onto a file split hard links

**Showed.** `mv staged mine` parted `staged` from its other name. `cp -a` onto a hard-linked file did not reach that file's other name.

**Cause.** Both leave the source's `user.pactfs.version` on the target, so neither was taken for what it was.

**Fix.** The snapshot gives each file a second attribute, whose name depends on whether it has other names. A copy leaves the target's in place, and a rename does not. If both files have other names and that cannot decide, the job fails.

**Cost.** Such a rename must be made outside the rule. Workers need release 0.6.0.

**Test.** `test_a_files_other_hard_link_has_what_it_would_on_a_disk` and the next.

**Found by.** An independent test of the clients.
