# Namenodes that serve older rows have the newer blocks deleted

**Showed.** It is open. All three namenodes were restored from backups; or one was behind, and the disks of the two others were not mounted at a start. Either is past what is promised.
Within 10 s of the first write, every block that was newer than the rows had been deleted. The runbook's way back to the newer commits then returned only their names.

**Cause.** A block with no row is garbage once its transaction has ended. Each reign's session ids [leap ahead](restored-namenodes-swap-in-anothers-bytes.md), and every id below them passed for one that had ended.

**Fix.** In part. A coordinator keeps the blocks of the sessions and compactions that it has itself leapt over (`namenode/coordinator.rs`, `keeper/compaction.rs`), and the runbook says to stop the datanodes before any namenode.
With that step the case of the unmounted disks lost nothing, where before it lost the file. Without it both first cases still lose their blocks, since they restart the coordinator, and its successor does not know of the leap.

Keeping the blocks of every session that the rows do not name was tried. Ended sessions are forgotten after an hour, so transactions that had ended were open again, and the simulator failed one seed of 200.
It would also keep for good the garbage on any datanode that returns after that hour.

What is left needs a change of format: a row for each leap, and a command that gives such blocks up. That has not been tried. Even so the blocks of a session that was already open in the older rows, such as a mount's,
would look like those of a client that died, and only a datanode that wrote down which of its copies had been committed could tell.

**Test.** `bugs/open/older-rows-delete-newer-blocks`. For the part that is fixed, `a_coordinator_on_older_rows_keeps_the_blocks_of_sessions_that_it_never_opened` in `cli/tests/program/namenode_history.rs`, which failed without it.

**Cost.** After a restore that was meant, those blocks take their room until the next failover.

**Attempt to break it.** An independent tester restored all three namenodes, and under that one coordinator either waited a minute or restarted, drained, forgot and emptied datanodes. `wait-safe`, `drain` and `fsck` all ended well, and after the runbook's steps a newer 20 MiB file was whole and a compacted log had its full length, where the old program had lost both. The part that is still open was not tried.

**Found by.** An independent tester of the operator's tools.
