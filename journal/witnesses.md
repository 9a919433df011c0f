# Datanodes witness the namenodes' history

## The problem

A copy with no row is garbage once its transaction has ended. That infers from an absence, so it is only as good as the rows. Namenodes that were restored from backups, or started without their newest disks,
[had every newer block deleted](bugs/older-rows-delete-newer-blocks.md) within 10 s. No namenode can know that its disk is old, so the knowledge must lie elsewhere. The datanodes hold what is at stake, and they outlive the restore.

## Options

| option | why not |
|---|---|
| The coordinator keeps the blocks of the session ids that it leapt over. This was built. | Its successor did not know of the leap. A row would mend that, but not the blocks of a session that was open in the older rows. |
| Keep the blocks of every session that the rows do not name. This was tried. | Ended sessions are forgotten after an hour, so their garbage stays for good. The simulator failed one seed of 200. |
| Wait before deleting, as Garage does. | It only sets how fast the operator must notice. |
| Datanodes keep the newest position. | Restored namenodes soon pass it. |
| Datanodes keep the newest reign. | Reigns follow the clock, so the restored namenodes' is usually higher still. |
| **Datanodes keep a decided batch's position and epoch.** | Chosen. The store already knows the epoch of every position, however far its log is trimmed. |

Ordinary faults cannot raise the alarm. A mark names a decided batch, every later coordinator holds all of those, and a coordinator confirms that it has no successor before it believes that it lacks one.

## What one mark was not enough for

- **A datanode that missed the newer commits may report first.** So a new coordinator deletes nothing until each datanode has reported or been found silent. The alarm then stops deletions everywhere.
- **The witnesses may go down again.** So the alarm is a row.
- **Restored namenodes must not overwrite the evidence.** Their tickets only add marks. A mark is dropped only when a coordinator has judged it and answered with its own, and none is handed out while the alarm stands.
  So the newer folders can be put back with no command.
- **A datanode may return after the rollback was accepted**, with another mark of the history that was given up. Naming that history by its marks would raise the alarm again. So accepting raises a generation, which each mark carries.
- **The datanode obeys only the highest reign that it has seen.** Reports quote that reign, and a coordinator that is confirmed in a lower one tells it to forget the other.
  At first only a coordinator that lacked a mark did so. In one simulated run the newer folders were put back under a slow clock, after a reign that had given no mark, and no datanode would serve.
  In another, the datanodes never found that coordinator, since they looked only for higher reigns. After a report that nobody answers, they now look for any.

## Cost

A write waits for one more fsync on each datanode for each view, beside its own. Otherwise the file is written after a report in which the mark moved, and synced every 5 s.
It is also synced after a report whose answer keeps a new copy: at most twice a second, and once for a block. The effect on speed was not measured.

The marks have a file of their own, and the alarm a table of its own. Release 0.1.0 reads neither, so an upgrade that is not finalized can still go back.

## What marks could not see

Marks left three gaps: a backup that lacks only the last 0.5 s, the last 5 s if the datanodes lost power, and anything that 0.1.0 committed.

| option | verdict |
|---|---|
| Sync the ticket's mark before each receipt. | It doubles the fsyncs of small writes, and misses the last commit, which comes after its ticket. |
| Have a datanode sync the commit's mark before the client is answered. | Exact, but each commit of data would wait for another round trip and another hard disk. |
| After a cold start, keep for a day the blocks of every transaction that was open. | Every power cut would then break the promise that orphans are reclaimed, and the day only sets how fast the operator must be. |
| **Record the ids that each reign leaps over. A copy with such an id raises the alarm.** | Chosen. It costs two rows a reign and nothing a write. The evidence is the block's own name, so it is durable before the receipt, and 0.1.0 stored it too. |
| **Sync the mark when a datanode learns that one of its copies is committed.** | Chosen. A power cut now hides no more than a crash does. |

What is left is a client whose session is in the backup, and which committed after the datanodes' last report. For its last commit, every disk is the same as if it had died just before. Only the second or third option could keep those blocks.
The first would catch such a client that committed twice in that half second.
A block is found by the datanode's inventory, so this alarm may come after the older rows have served for a while. 
At first, ids beyond the leap raised no alarm. We took that for a matter of wrong clocks, but the first trial with the real 0.1.0 met it: leaps within one second land in any order. A coordinator that meets such an id now leaps over it.

The second option has [since been built](bugs/last-blocks-are-deleted-after-a-rollback.md), for commits of new blocks.

## When a coordinator is cold

A coordinator that might have older rows must hear the datanodes before it commits. "Might" was first a fact about its process: it had not served since it started. But an evicted namenode that runs on has served, and
is the best log once the others restart empty. The simulator confirmed a commit on its rows from the first seed, both for a former member and for a deposed coordinator, whose reign simply went on.

It is now a fact about the view change. If the group covers the last view by rule (a) or (b), living processes vouch for the log. If it needs rule (c), only disks do: that is a *break*, which ends any reign.
The first batch records the break in a row, so a successor is cold too. If the last view has no batch in the log, nobody can tell whether it was cold, and that counts as a break as well. Under load a failover thus waits for no datanode.

## Tests

- `verify/sim/src/scripts/rollbacks.rs`, whose three scripts failed before the two changes above.
- `cli/tests/program/rollbacks.rs`, on real processes.
- `verify/sim/src/rollback.rs` restores every namenode, and then either undoes that or accepts it. It ends one simulated run in ten.
- In every simulated run, the wiretap fails at any word of a rollback before that drill. That holds failovers, restarts, lagging namenodes and replaced disks to raising no alarm.

These tests asserted that restored namenodes simply serve, which is withdrawn:

| test | now |
|---|---|
| `a_coordinator_on_older_rows_keeps_the_blocks_of_sessions_that_it_never_opened` | Replaced by `a_datanode_that_missed_the_newer_commits_does_not_speak_for_those_that_saw_them`, which also changes the coordinator. |
| `no_block_id_is_used_again_after_the_namenodes_are_restored` | Accepts the rollback before it writes again. |
| `a_namenode_keeps_commits_that_a_view_of_older_backups_lacks` | Expects `cluster up` to say that the namenodes have been rolled back. |
