# `snapshot diff` missed a change in a file's count of links

**Showed.** After a tree was removed, a file that had a second name in it had one link fewer, and was not listed.

**Cause.** That count changes with no write to the file's rows, so both methods ignored it.

**Fix.** They compare it. The coordinator looks through each tree that has been removed or brought back, and names its files that have several names.

**Cost.** If such trees have over 65,536 names that upkeep has not yet freed, a comparison or a backup looks at every name.

**Test.** `a_file_that_loses_a_name_with_a_tree_has_changed`. `both_methods_agree_with_a_walk_across_an_upgrade_and_a_failover` and the namespace's random tests no longer leave the count out.

**Found by.** [An independent test of the ways back](../reviews/going-back.md).
