# Reclaim and repair: what datanodes delete and copy, and on whose word

[Block references](block-references.md) shows that a block's row goes only when nothing can reach the block. This is the
other half: the keeper, which turns rows into orders for 500 disks that it never calls and cannot see.

## Why a committed block is never freed

A datanode deletes a copy only when told to, by block id and nonce. There are three ways to be told.

1. **The block has no row, and its transaction has ended.** Only a commit gives a block a row, and that same batch ends the
   transaction. The keeper reads the end first and the row second, inside the sequencer, where it sees batches in flight
   too. So the row is either never coming, or has come and gone because nothing refers to it. Ids are never reused, so that
   stays true. The verdict is sent only after its batch is decided or the reign is confirmed, so a deposed coordinator,
   to which its successor's transactions are unknown, says nothing.
2. **The copy was doomed with its block's row.** That is the other half's argument.
3. **The keeper doomed it, and the block lives on.** Either the copy is corrupt or of other bytes, and so of no use (the
   last corrupt copy is kept all the same); or it is surplus. A surplus copy is doomed in a batch that sees as many others
   as the block wants, each on a datanode that is reporting and *has been inventoried since it started*. Without that
   last condition a wiped datanode's phantom copies would count, and real ones be given up for them.

Nothing is deleted for its age, for a datanode's silence, or because a scan did not find it. Namenodes started on empty
disks draw a new filesystem id, which no old datanode obeys.

What remains is that the rows must not list a copy that was deleted. While a copy is doomed its row bars adoption. That
row goes once the datanode says that the deletion is durable, and a *late* report could then offer the copy again. Options:

- keep the row for ever (450 million tombstones a few times over), or for long enough (a promise resting on a clock);
- number the reports within an incarnation, which still lets a dead incarnation's late report register it again;
- **cues** (chosen): each answer names a cue, and only the first report to quote it is heard. Whatever a heard report
  says is newer than every order the datanode will obey. It costs one more round trip after a failover or a lost answer.
  It also gave one moment, "off cue", at which both sides resend all that a lost message may have carried.

This was reasoned, then scripted in `crates/meta/block-manager/tests/scenarios`. Five mistakes were planted by hand, and each failed
one or two tests: hearing any cue; deciding `Delete` outside the sequencer, row first; trusting a datanode that is not
inventoried; writing off a block's last copy; and keeping a copy's loss before its commit only in memory.

## Other choices

Reasoned, not measured.

- **The keeper sends the inventory, and the datanode the differences.** A list from the datanode is older than the rows
  that it meets, so a copy committed in between looks lost. A list from the rows has no such race.
- **Copies of open transactions wait to be told.** Asking again every few seconds would be up to 6,000 transactions times
  500 datanodes of questions. The keeper remembers who waits for what, in memory only.
- **Datanodes are rows**, so a new coordinator places blocks and takes receipts before any report. The price is that it
  takes a datanode that died just before the failover to be alive for 2 s, and writers use their spares.
- **A dead datanode's copies are dropped from the rows, not doomed.** The index of short blocks then puts them in order of
  danger with no second structure in memory, and if the datanode returns its copies can be adopted. The price is a row
  write for each copy, 900,000 for one datanode of the target, at no more than 10,000 a second.
- **A block with two copies waits 2 s before it is repaired**, since a commit does not wait for the third, which is
  usually on its way. One with a single copy does not wait.

## Time to restore every copy

`scripts/time-repair`, one run each, all processes on one 32-core machine and one disk, with a load average of 20 to 80
from other work. Each was followed by a clean `fsck`. Times run from the kill.

| fault | datanodes | copies lost | restored in |
|---|---|---|---|
| back at once with an empty disk | 4 | 741 and 754 of 1 MiB (two runs) | 6.0 and 6.1 s |
| the same | 16 | 196 of 1 MiB | 3.7 s |
| the same | 8 | 3,051 of 64 KiB | 3.6 s |
| the same | 8 | 10 of 64 MiB | 4.5 s |
| dead for good | 8 | 397 of 1 MiB | 33.3 s |
| the same | 16 | 189 of 1 MiB | 33.1 s |
| drained | 8 | 414 of 1 MiB moved | 2.1 s |

A dead datanode's 30 s are the grace. About 3 s more are the same in every loss: the 2 s wait above, and a heartbeat each
way. The rest is the limit of 64 MiB/s for each fetching datanode. Extrapolated, not measured: 18 TB over 499 datanodes at
that limit is 9 minutes.

Reclaim: six clients replacing 64 MiB files of 64 KiB blocks stored 17,000 copies a second, and replaced most of them, for
6 s. The whole coordinator used 46% of a core. After the last files were removed, the datanodes held nothing within 1.7 s.

## Heartbeats: the cost was not in our code

The aim was a tenth of a core for 500 idle datanodes, at two reports a second each. An idle report reads no row, so we
guessed 3%. It was 26%, and a profile was mostly the kernel waking and parking threads. Even the namenodes that were *not*
the coordinator used 9%, which gave away a second cause: every datanode kept asking each of them for news of a new reign.

Share of one core over 10 s, one run each. The load average fell from 36 to 16 down the table, which may flatter the
last rows. The middle four were a throwaway patch.

| 500 datanodes | coordinator | other namenodes |
|---|---|---|
| as first written (`3bea6a5`) | 26% | 9% |
| one report a second | 16% | 8% |
| no task spawned to watch each report's connection | 18% | 8% |
| idle datanodes told to report at the same instant | 15% | 8% |
| those last two together | 14% | 8% |
| and datanodes no longer watch for reigns (`5b4b6db`; two runs) | **8.5%, 8.9%** | 2% |
| for comparison, 4 datanodes | 2.5% | 2% |

We kept two reports a second, so that a paused datanode can be shunned after 2 s with three missed reports as evidence. A
closed connection is now noticed at the next tick, within 0.1 s. Workers' heartbeats are not in these figures.

## What went wrong

- **Compaction's block ids were wrong twice.** They were first made from the reign shifted up by 32 bits, on the guess that
  reigns count up from one. Reigns are milliseconds, and the first real cluster stopped on the assertion. The replacement, a
  counter in a row, began at 0; but queries run as transaction 0-0, so they took the first compacted block for their own
  and reading that file failed. Scripted datanodes could show neither. The test on real processes found both.
- **The most endangered block was not repaired first.** After a failover the keeper gave it to datanodes that had not
  reported yet; their first report, being off cue, cancelled that; and safer blocks took the freed places. Now only a
  reporting datanode is given fetches, and blocks with one copy hold up the others while they wait.
- **`status` said that no block was short while a datanode was dead.** It gave the rows' count, and a copy leaves the rows only after the
  grace. For the same reason it could say so in the middle of a repair, if fetching caught up with the dropping of copies. A counter of
  copies for each datanode would answer at once, but adds up to three rows to a commit for each block, and counts twice a block with two copies
  down (reasoned, not measured). So the keeper goes round the copies of the datanodes that are down, a page at a time, which costs nothing while none is.

## Known gaps

- A corrupt copy is deleted as soon as a trusted datanode lists another. If that one is corrupt too, in another chunk,
  the two could have been spliced, and now cannot.
- Blocks are not moved just because a rack has been added since they were written.
- `fsck` names missing blocks, not their files: there is no index from blocks back to extents.
- A new coordinator starts each background inventory again from the first block. At the target one pass takes 7 hours.

## A full datanode that came back first

The fault check saw five transactions refused with `no_space` just as five datanodes restarted together. Two had reported, and one of those had no room:
probably a power cut had brought back the file that filled its disk, though the record does not show that. Placement counted only datanodes in service, and the
other three were 40 to 60 ms from reporting. Now it says `no_space` only if those that are down, and not yet written off, had no room either; until then the writer
waits. The unit test that expected `no_space` there now expects waiting, and `no_space` once they are written off. The fault itself was not replayed.
