# `wait-safe` without a walk

## The problem

Its last stage read every block's row to see that none was in one rack: 31 minutes at 150 million blocks, before each change of a disk. The background pass made the same walk after every restart of a datanode.

## The options

| option | why not, or why |
|---|---|
| Reuse the background pass's last clean round. | Each restart and each failover voids it, and those are just when `wait-safe` is run. |
| A row for each narrow block. | It survives failovers. But it may not be stored before the upgrade is finalized, so the walk would have stayed as a second mechanism. |
| **An index in memory, and one row that says it is empty.** | One mechanism serves all formats. A failover while some block is narrow costs one walk. |

We first meant to note narrow blocks where the block manager changes copies. That is six places, and a seventh would have made `wait-safe` wrong. So the test is in `Draft::replace_block`, through which every change goes.
Until a block manager has given the sequencer its test, every change counts as narrow.

## Blocks that are still being written

A survey did not count unfinished copies, so replacing three disks within seconds could fail a writer. The simulator's story hid that: it slept after each `wait-safe`. That sleep is gone, which makes the story stricter: with the old survey it loses a stream at seed 43.

Datanodes now report each such copy, with the number of parts that they have vouched for. A survey fixes the most that any has when it first looks, and waits until two machines have that many, so it ends under load.
A datanode that has restarted reports none until its writer has asked, and may have more than all the others, so the survey waits for that too.

Two gaps are left. Release 0.3.0's datanodes do not report such copies, and a writer that has been silent for 20 s is not counted, as in a drain.
A writer whose copies are all on one machine, because the others were down, does not move them. The survey then waits until that block is finished.
