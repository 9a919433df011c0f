# Snapshots on schedule

**Problem.** A file that was removed by mistake was gone within seconds, unless somebody had thought of a snapshot.

## Who makes them

| option | why, or why not |
|---|---|
| cron and `snapshot create` | It stops silently with its machine, and knows nothing of full disks or of a restore. |
| The scheduler | A cluster need not have one. |
| **The coordinator** | Chosen. The snapshot, the deletions that it allows and the note that its period is served are one batch, so a failover repeats and loses nothing. |

It runs alone in the pipeline, which holds commits up for one round. Otherwise a removal in a batch in flight would leave no tombstone, and only its owner could read that file in the snapshot.

## Which are the schedule's

A reserved pattern of names would have claimed snapshots that an older release let somebody make. So the row has a field, `schedule`. A name that is taken gets a suffix, so no user can stop a schedule.
They are ordered by position, and a clock only says when one is due. A jump of any size, either way, makes one snapshot and so deletes one. Deleting by age could have deleted all. A jump back [now counts only once it has lasted](bugs/skewed-namenode-uses-up-scheduled-snapshots.md).

Whether one is due is stored, and not inferred from the newest snapshot. Inferring it would have made a new one for each that was shed.

## A new cluster

As for [the top folder](top-folder.md), the founding namenode has a flag, which `cluster up` passes as a variable. The first snapshot is due after an hour, since one of an empty filesystem is of no use.

## Shedding

The danger is to throw a day's history away for nothing. So a shortage must be seen twice, 5 s apart; copies that await deletion count as free; the pinned bytes must be worth having; and while they
are still falling no more snapshots go. 5% is below the alert for low space, at 15%, so an operator hears first. These numbers are guesses, and were not tuned on a real cluster.

What one snapshot holds by itself is not known: that would take a scan of the superseded versions. So if a snapshot that somebody made holds the room, all scheduled ones but the newest are shed in vain.
For the same reason `df` gives one figure for all that is pinned.
