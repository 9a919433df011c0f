# Namenodes on old disks serve old rows while no datanode runs

**Showed.** All three namenodes were started on old copies of their folders, before the datanodes. `ls` exited 0 without a committed file, and a `mkdir` was confirmed. That takes more lost disks than the guarantees assume.
[By design](../witnesses.md#what-marks-could-not-see), blocks of the last half second can also be deleted with no alarm. That was not tried again.

**Cause.** Only datanodes can tell that the rows are old, and a cold coordinator waits for them only for `datanode_silence`.

**Fix.** A cold coordinator answers no read either, and stays cold until those that are silent are no more than half of the datanodes, or are all on one machine or in one rack. It writes none off meanwhile.
Waiting for all would let one dead disk stop every cold start. `admin drain` and `set-rack` now wait during a rollback too. [Commits that none of those datanodes had heard of](last-blocks-are-deleted-after-a-rollback.md) still raise no alarm.

**Test.** `older_rows_answer_nothing_while_most_datanodes_are_down_however_long_that_lasts`. Four tests relied on the bug. `older_rows_commit_nothing_before_the_running_datanodes_have_been_heard` expected `ls` to answer, and now expects a refusal.
`a_datanode_that_missed_the_newer_commits_does_not_speak_for_those_that_saw_them` and the simulator's drill had the older rows commit beside one datanode. They now start half, and the drill demands a refusal with fewer.
`disks_that_something_else_has_filled_to_the_last_byte_still_take_removals` restarted the namenodes without any datanode, and now starts them.

**Cost.** After a cold start, reads wait for the datanodes as writes did. With most of them down both wait, until they are started or forgotten.

**Found by.** The design of [witnesses](../witnesses.md).
