# What is in a backup, and how does a restore keep the lost future from coming back?

## The problem

Losing every namenode's disk left 3 PB of blocks with no names. Copying rows out is easy. The hard part is that a restore goes back in time while everything
around it does not: datanodes hold later blocks, clients hold later tickets, schedulers and workers remember later work, and an old namenode may return.
Only the chosen design was built; the others below were rejected by reasoning, not by measurement.

## What a backup holds

| option | why not, or why |
|---|---|
| The rows that one snapshot sees | Times, link counts, blocks, users and usage keep no history, so a snapshot does not have them. Each would need rebuilding, and so would every table added later. |
| A checkpoint, keeping every block that it names | It names the older backups' blocks too. Each backup would then keep its predecessor's, and nothing would ever be freed. |
| **A checkpoint, and a pin at the same position** | Chosen. It is consistent, and knows no table. A snapshot that is deleted later may come back without blocks, so the restore finds those and `--finish` deletes them. |

The pin and the checkpoint are taken in the sequencer with no batch in flight, which costs one round of commit. The pin gets a row only after the last page has been
read, so an abandoned backup leaves nothing. The price is that a failover makes it start again.

A pin keeps blocks, not copies, so repair, rebalancing and compaction needed no change. Moved copies are found by the ordinary inventory.

## How the rows get in

Sending them through the log would need a gap in positions, since rows hold positions. So the command sends the pages to every namenode, each builds a new store and log
beside its own, and they change over in a two-phase commit of their own. A namenode changes over by starting again, so there is one path, and it is also the one after a
crash. A prepared namenode that hears a peer in the new era commits too, which covers a command that is killed between two namenodes.
A restore is only ever loaded over an empty filesystem, so no mistake in using it destroys one.

## Eras

A backup cannot know how far the counters ran afterwards. Adding a margin fails the second time that the same backup is restored, and the clock may promise nothing. Random
ids would be unique, but reigns must also be *larger*, even than those that an old namenode reaches later: a datanode follows the highest reign that it has seen on a ticket.

So the top 20 bits of every position, reign, session id, compaction number and scheduler's term are an era, and all comparisons stay as they were. The new era is one
above the backup's and every datanode's. After a restore ids are longer by three to six bytes; what that adds to a file's rows was not measured.

Reading the code for what survives a restore found these:

- **A datanode that has known a later reign never reports to empty namenodes**, since it looks only for a higher one. A second restore would have chosen the same era again. The era is now also read from what it asks for.
- **The old lease comes back**, so a scheduler with later memories could pass its fence. A term now counts only in its own era.
- **Workers may hold a later seal under the same job id.** Resuming could mix two executions, so jobs of an earlier era fail.
- **A copy that was doomed as surplus may be the only survivor**, so a restore forgets all dooms and judges afresh.
- **An inventory ends before its unlisted copies are adopted.** Looking for lost files then would name files that had only moved, so the search waits for one more whole report.
- **Empty namenodes would have overwritten a real disk** that turned up before the restore, because the later log wins. That was so before backups existed, but the runbook now leads
  operators there. Peers' messages carry the filesystem's id as well as the era.

## Holding back deletions

Until `--finish`, one function strips every deletion from the answers to datanodes. Teaching each part of the block manager about restores would have left more places to forget. Since nothing
is deleted, a restore of the wrong backup can be followed by one of a later backup.

## What was checked

`verify/restore/check` (in `53304d3`) ran for 28 rounds on two seeds, on one busy machine, with three namenodes and seven datanodes. It made 82 backups during 134,000 transactions,
while datanodes were drained 36 times, emptied 29, forgotten 31 and rebalanced 30, and the coordinator was killed 29 times. Each of 60 restores matched the model in every byte (3.6 GB compared).
The command was killed 96 times before it had ended, and a namenode 27 times. It found no fault. Its kills never left a namenode that had missed the commit.

The simulator passed 3,000 seeds, and 300 with jobs. It makes no backups, so that shows only that the rest still holds.

One run on 2.3 million files, with a development build on a busy machine and the folders in memory, gave these rough figures. The backup took 12 s and 28 MiB of memory, and its file had 132 bytes for
each file. Checking and loading it took 22 s, and a restored namenode held at most 0.8 GiB. Two million of those files had synthetic blocks on datanodes that did not exist, and all two million were
named as lost within 50 s more, in 36 MiB. Nothing larger was tried.

That run also showed a mistake. A manifest listed only the datanodes that were up, so a backup that was made while none was could be restored without hearing any, and so without learning the era. It now lists all.
