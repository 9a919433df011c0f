# Blank namenodes made a second filesystem, if all the datanodes that remembered the first were silent

**Showed.** It is what [an earlier fix](empty-restart-makes-new-filesystem.md) left. The namenodes and two datanodes started on empty folders, the arbiters restarted, and the other two datanodes were paused.
After 3 s an empty filesystem was served.

**Cause.** A first start waited for only two datanodes, and for 3 s more. It also counted them, so one that had been added could stand in for one that was silent.

**Fix.** A namenode's file names every datanode, and no filesystem is made until each has said that it has none (`commit/founding.rs`). `status` names those that are awaited. To go without one, an operator removes it from the keys' folder.
Adding a datanode rewrites the namenodes' files, and says to hand them out. They are read at a start, which is the only time that they matter.
A filesystem is now made only if every disk of every namenode and datanode in those files is empty, and no arbiter remembers a view. That is a first start in every byte that any of them holds, and is how the runbook says to begin anew.

**Test.** `namenodes_on_empty_folders_make_no_filesystem_while_a_datanode_is_silent` in `cli/tests/program/namenode_history.rs`, which failed without the fix. Its only witness is a datanode that was added later. The reproduction then exited 0.
`a_first_start_does_not_wait_for_every_datanode` demanded the bug, and is replaced by `a_first_start_goes_on_without_a_datanode_once_that_has_been_removed`.

**Cost.** A first start waits for every datanode that has a key. `datanodes` in a node's file is a list of names where it was a count, and only namenodes have it. A file with a count is refused, until `pactfs node rewrite`.

**Attempt to break it.** An independent review ran `pactfs init` and started three of its four datanodes. `status` named the fourth, and its advice worked when followed: remove it, restart the namenodes, add it again.
A later cold start needed no datanode. Both fault rigs, `cluster up` and every reproduction that calls `init` start all their datanodes, and those that were run passed. `init` did not say that the first start waits; it and its help now do.

**Found by.** An independent review; see [namenodes-fixes](../reviews/namenodes-fixes.md).
