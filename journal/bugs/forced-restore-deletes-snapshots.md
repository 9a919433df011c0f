# A forced restore deleted snapshots whose datanodes were only down

**Showed.** `admin restore --finish --force` deleted each snapshot that lacked a block.

**Cause.** It took a block that could not be had for one that was gone.

**Fix.** `--force` deletes no snapshot. A plain `--finish` deletes them only if no datanode is down, and that now includes those which only the namenode's file names.

**Cost.** After `--force` the operator deletes them.

**Test.** `a_forced_finish_names_files_of_any_depth_and_spares_snapshots_whose_datanodes_may_return`.

**Found by.** [An independent test of the ways back](../reviews/going-back.md).
