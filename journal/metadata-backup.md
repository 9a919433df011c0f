# How is a backup of the metadata restored, without letting the lost history back in?

## The problem

Losing every namenode's disk left all blocks with no names. Copying rows out is easy. The hard part is that a restore goes back in time while everything
around it does not: datanodes hold later blocks, schedulers remember later work, and an old namenode may return.

`53304d3` had an answer, with an *era* in the top bits of every id, loaded over an empty filesystem. Ids now leap by the clock, and blank namenodes found nothing beside
full datanodes, so neither part could stay. We kept its file, its pin and its search for losses. The options below were rejected by reasoning, not by measurement.

## Choices

| question | chosen | rejected |
|---|---|---|
| What does it hold? | Every version of every row at one position, and a snapshot there. It knows no table and no engine. | The rows that a snapshot sees: blocks, users and usage keep no history. |
| Who loads it? | One blank namenode, as the import of a checkpoint, which is one atomic step. The others catch up, and a view forms as after a cold start. | All three, by a two-phase commit of their own: more states, to save one copy. |
| What keeps old namenodes out? | A new origin, for which the rule about strangers exists. | Eras in ids. |
| What holds deletions back? | The restore is a rollback that is pending from the start. | A second filter on orders. |
| May users write before `--finish`? | No. So the datanodes get no mark of the new history, and an old disk or a later backup can still take its place at no cost. | `53304d3` let them, and then an old disk could only be used through a backup of its own. |
| What of open sessions? | Their rows are left out, so their outcomes are unknown. | Ending them would call a transaction aborted whose client saw it commit. |
| What of jobs and scripts? | The commit that finishes moves the lease far ahead. Older jobs fail, and unfinished scripts are cancelled. | Going on: a script that was waiting at the backup has probably run since. |

Sessions, blocks and inodes already leap past a lost history. Positions, terms and scripts' ids now leap too, by the clock, so that a second restore of one backup lands
beyond the first. A position then takes seven bytes; what that adds to the store was not measured.

## Found on the way

- A blank namenode stood by only for a peer with a later view. The loaded one has had none, so the others would have kept proposing, which interrupts their own catching up.
- A copy that was doomed as surplus may be the only survivor, so a restore forgets all dooms.
- A backup's own snapshot is made after its rows are read. `--finish` makes it again, so the file stays good.

## What was checked

The tests in `restores.rs` and `script_log.rs` use real processes. They put the old disks back before and after the finish, code, decode and move blocks after the backup,
bring datanodes back after the finish, and keep schedulers running throughout.
By hand, 65,000 files went through four losses in a row, with 8 backups and 12 restores killed at random, and namenodes too. Each restore was right. A backup took under a second, and 1.6 MB.

One test at first often waited in vain for a removed file's block to go. A removal is finished by deferred work, and a snapshot made before that keeps the block. The test now truncates the file.

The simulator makes no backups, and has no planted bug for them.

## Under faults

`verify/faults/restores` records writers that fill a folder's quota, and a backup each second, while nodes are killed and paused. It then restores four of the backups.
One build had two planted bugs: a quota that is checked late, and a backup that keeps no blocks. A run of 30 s found each, as `quotas` and as `restores`. A run of 18 s without them broke no promise.
