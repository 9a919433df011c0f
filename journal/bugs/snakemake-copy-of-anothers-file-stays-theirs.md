# In a Snakemake rule, a copy of another's file can stay theirs

**Showed.** After `cp -a theirs mine; rm theirs`, the copy still belongs to the old owner. And `ln theirs out || cp theirs out`, followed by an append to `out`, fails the job, which then changes nothing.

**Cause.** Both came with [keeping files' owners](snakemake-rule-changes-files-group.md). A copy whose original is removed counts as a rename, since `mv` moves a folder that way. And every file seems to be the rule's own, so its `ln` succeeds.

**Fix.** A copy of another's file counts as a rename only if its whole folder has gone the same way. `cp -a` and `rm -r` of a folder leave just what `mv` does, so that case is still open, as is the second way.

**Why no rule can decide it.** The overlay refuses a folder's rename before it asks the snapshot anything, and `mv` then runs the very code of `cp -a` and `rm -r`. Failing both would refuse every `mv` of a folder that holds another's file, which now comes out right. That argues nothing for the second way, for which no fix has been tried.

**Test.** `test_a_copy_of_anothers_file_is_the_submitters_though_the_original_is_removed`. `test_so_is_a_copy_of_anothers_folder` is expected to fail, and so is `test_a_rule_that_links_or_else_copies_anothers_file_may_change_the_result`.

**Found by.** An independent test of that fix.

**Ended in 0.8.0.** Rules run on [a mount of their transaction](../snakemake.md#a-mount-in-place-of-the-overlay), and the overlay is gone.
