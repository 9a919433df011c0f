# A disk that was mounted under a running datanode lost its segments

**Showed.** Two datanodes started before their disks were mounted. Between the mount and the restart they truncated the real
segments and emptied the real slots.

**Cause.** `LocalDisk` looked up its path anew for each call.

**Fix.** Every name is looked up from the descriptor of the folder that was claimed, for namenodes too. A datanode never makes a
segment in place of a file that exists. While its path leads to another folder it takes no new copies, and `wait-safe` waits.

**Test.** `a_folder_that_takes_the_place_of_the_claimed_one_is_never_touched`, in `crates/base/host/src/local_disk.rs`, and
`it_is_not_safe_while_a_datanode_would_restart_on_another_folder`, in `crates/app/cli/tests/program/datanode_disks.rs`. Both failed
without the fix. The reproduction then passed.

**Cost.** Two `stat` calls for each new copy.

**Attempt to break it.** An independent review reran the reproduction, which passed. Beyond that it only read the code, and found
nothing.

**Found by.** The independent reviews of `e9bd3a6`.
