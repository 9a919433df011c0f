# When is it safe to take a disk?

## The problem

Three reproductions, made by following our own runbooks, showed one kind of mistake: the keeper took "I know of nothing wrong" for "nothing is wrong".

- **Replacing disks in turn lost committed blocks.** The runbook waited for `status` to show no block short. A datanode that restarts empty is
  live at once, and its copies stay in the rows until its inventory has run.
- **`drain` said "drained" while the disk held an open transaction's blocks.** They have no rows, so neither drain nor repair saw them.
- **Idle datanodes stayed with a deposed coordinator.** A datanode looks for a successor only when it is kept waiting, and a report with no news was answered from memory.

Reading every answer to an operator for the same mistake found these:

| answer | what it rested on | now |
|---|---|---|
| `status`, metrics, dashboard: none short | datanodes not yet heard or inventoried; a first round of counting not yet ended | no figure, and a line of advice, which turns the dashboard amber |
| `status` from a deposed coordinator | its own memory | it confirms its reign, and the client otherwise asks every namenode |
| `df`, a mount's free space | only the datanodes that the new reign had heard | waits until each is heard or silent |
| `forget`: "use `--force`" | the other holders not being heard yet | waits for them |
| `forget`: went ahead | a holder that had restarted, perhaps empty | waits for its inventory |
| `rebalance`: "balanced" | leaving out whoever was down or unheard | waits until they are back or written off |
| `fsck`: none short | a datanode that was read, and then came back empty | waits for its inventory |
| `txn list`, open transactions in `status` | clients that had not spoken to the new reign | says that it may be incomplete |

## The command

An honest `status` is not enough. It cannot know that a machine lost power a second ago, and under load its count need never be zero, since third copies
are always on their way. So `admin wait-safe` is a barrier: it waits for what came before it and for nothing later. [`survey.rs`](../crates/meta/block-manager/src/survey.rs) has the stages.

- **Freshness comes from the cue, not a clock.** A report that quotes a cue drawn after the survey began was written after it began.
- **The caller carries the state.** The alternative was a task for each caller, as `fsck` has, which needs an expiry and a limit. It was not built.
- **Namenodes prove themselves by voting** on one new batch, since a member that has lost its disk stays in the view for a moment.

## Open transactions

We considered three designs, and built only the last.

1. *Wait for them to end.* A task may run for hours, so a drain would take as long, and a failed disk would still not be made up for.
2. *Give their blocks rows.* That is a replicated write for each block, on the one coordinator, for the sake of a rare event.
3. *Keep them in memory, from reports.* Datanodes reported these copies already. After a failover they now report each again, where before they named only the transactions.

A commit still counts only receipts. A writer that misses its copies asks where else to look, and has those datanodes sign. The keeper restores two
copies and not three, since it does not know what the file will want. Unless an operator is waiting, it leaves a block alone for its first 30 s, so that it does not
add copying to a cluster whose uploads are merely slow.

## Why our checks missed these

The simulator's load never stopped, and a report with news goes through the sequencer, which a deposed coordinator cannot finish. It also healed every cut before
it demanded progress. It allowed the next loss of a disk only after a clean `fsck` and its own look at the disks, which no operator does, and it excused the loss of an open transaction's blocks.
The tests of `status` looked only at where it ended up.

The simulator now has a spell of maintenance, with faults, idle spells, and an operator who replaces a disk the moment he is told that it is safe. It checks the disks at that moment.
Two new drills depose an idle coordinator, and replace every disk under an open transaction.

## What was seen

- Seeds 0 to 9,999 passed, with 20,797 datanodes' and 6,464 namenodes' disks replaced, 1,550 idle coordinators deposed, and 1,520 open transactions carried through.
- Before that, 1 seed of 8,000 failed: `wait-safe` never ended. A namenode had been declared lost without ever leaving the view, so the declaration stood, and the
  command was right to wait. But it said "dn0 has yet to report", because it named that trouble only at the end of each round. It now names it first, and the simulated operator withdraws the declaration.
- Of five planted mistakes the simulator catches `reports_unconfirmed`, `safe_on_old_reports`, `open_blocks_unrepaired` and `safe_without_namenodes`. The last was missed until
  the drill counted the members. It misses `safe_before_inventory` in 2,000 seeds, probably because its inventories are only a few pages long. Four of the keeper's scenarios catch that.
- Our guess that a script which kills the coordinator during `forget` would show the wrong advice was wrong: the old program passed it 4 times of 4. A scenario shows it every time.

## Known gaps

- `wait-safe` reserves nothing, so two operators can both be told to go ahead. It does not read copies, so it cannot see rot.
- A block whose first copy is lost before the survey, and whose second is still being uploaded when it ends, is not waited for. Taking that disk next fails the transaction; nothing committed is lost.
- Each report now shares a round of confirmation, and a failover brings one item for each uncommitted copy. Neither has been measured on a large cluster.
- `status` still shows none short for up to 2 s after a datanode loses power.
