# A Snakemake rule's `cp -a` overwrote a hard-linked backup

**Showed.** `cp -a new data` changed the other names of `data`. Beside the removal of any other hard link, it failed the job.

**Cause.** The fix assumed that `cp -a` writes in place, as it does in the overlay. On a disk it unlinks a target that has other names. The test expected the loss.

**Fix.** That part is undone. So `shutil.copy2` onto a hard link parts it too, as in 0.5.0.

**Test.** `test_a_files_other_hard_link_has_what_it_would_on_a_disk`, which now runs each case on a local disk too.

**Found by.** An independent test of [the fix that caused it](snakemake-rename-onto-a-file-splits-hard-links.md). No release had it.
