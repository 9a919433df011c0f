# Slow workers

## The problem

[On 500 nodes](full-size-patches-and-routes.md) a few machines of a third of the others' speed set every large job's time. A writer ran for 39 s, and its duplicate, which took 3.7 s, began at second 36.

| cause, from the code | change |
|---|---|
| A busy attempt had to be 1.5 times as late as the latest commit. Each slow machine that committed raised that bar: one at 2.5 times put it at 3.75, which is second 36. | The bar follows the tasks' work, and not their time. |
| Backup tasks were only for stages whose tasks take 2 s or less. Any other could have three duplicates at its end. | Any stage gets them, up to a tenth of its tasks, and those that are expected to end last go first. |
| A worker's pace moved by a quarter for each commit, and was forgotten after a minute. An attempt that lost to its duplicate did not count, and nor did a reduce's fetch. | A weighted median, to which running attempts count too. It lasts up to 15 minutes. |
| Bytes moved could only show that a task was large. An identity stage and an upload reported none. | Workers report CPU time and bytes, less half of those still on their way. |

## Telling a large task from a slow machine

| option | verdict |
|---|---|
| The time that a host takes from its guest, in `/proc/stat` | It needs no task. But it misses a slow link, and we could not try it on one machine. Not built |
| Bytes for each second alone | Aligners differ threefold in CPU for the same bytes |
| **Time beyond what bytes and CPU time explain, in two attempts or more** | A slow processor inflates CPU time, so five late attempts in a row count whatever they computed |

A worker that gets no task cannot show that it has recovered. So evidence expires, and an idle worker is tried with one map that can be duplicated.

## When to wait for a quick worker

With W tasks waiting and R running on quick workers, the last one ends after about 1 + W/R task times. A worker is left idle if its pace is over that plus a half. It needs no finished task, so it holds from a job's first second.
Leaving it idle is wrong if tasks wait for each other, so the wait is bounded by the length of the attempts that accused it.

A job's first run with `duplicates = false`, on a new scheduler, still waits for its slowest machine. Nothing is known by then.

## Measured

`links --hosts 40 --mbit 50 --slow --run 'hard-cases ...'`, with `sort 40 20` and then `reference 40 24`. Four hosts have a third of the link. Their datanodes are drained, so that only the workers' part shows.
These are the seconds at which the last task ended, in the test profile on a busy machine, three runs each. Every answer was right.

| | 85% had ended, after | the last, before | after | by which change |
|---|---|---|---|---|
| all write | 12.9 to 13.8 | 21.2, 24.5, 19.5 | 21.1, 21.9, 20.6 | none |
| all read | 4.4 to 5.2 | 20.2, 14.8, 17.7 | 8.9, 6.2, 8.7 | duplicates; there had been 0, 0 and 1 |
| the sort's maps | 0.3 to 0.4 | 3.7, 3.8, 3.8 | 2.2, 2.6, 2.7 | duplicates |
| the whole sort | 20.5 to 21.3 | 27.2, 28.9, 29.5 | 29.2, 27.9, 26.5 | none beyond the noise |
| reading its output | 4.7 to 5.4 | 8.3, 7.7, 7.9 | 6.5, 6.2, 6.2 | duplicates |
| one file for all, with no duplicates | 9.8 to 11.6 | 16.3, 14.7, 17.9 | 11.1, 15.8, 13.3 | placing: slow workers ran 0, 1 and 1 tasks, and had run 4, 3 and 4 |

**Writing gained nothing here, and the aim of 1.25 times is missed in most rows.** A slow writer takes only 1.85 times as long on this rig, and a duplicate needs 7 s even on idle links.
The sort's last reduces were on quick workers. A slot is free once its command has exited, so a third of the workers took three reduces, and uploaded two at once.

On the scripted board, 500 writers take 7 to 13 s, 12 of them 20 to 40 s, and a duplicate 3.7 s as at full size. The job ends after 13.1 s if attempts show their progress, and 16.4 s if not, with 59 and 49 duplicates.
It has not been run at full size.

## Wrong guesses

- A margin of three quarters of a task let workers of pace 1.8 take the last tasks: one file for all took 17.2 s.
- With a window of five attempts, a few of 50 ms erased two of 30 s. An old sample now stays until newer ones outweigh it.
- When all workers slowed down together, the first to commit seemed slow. Time in which a third of the workers are late is no evidence.
- Lateness beside a stage's first finishers made sound workers lag. In the simulator one lost its home and then took another's reduce, so that 1.13 times the shuffle was sent.
- With a twentieth of the tasks as the cap, duplicates of the barely late kept those of the slow writers waiting until second 18 of 21.

## The order of a user's jobs

The large night's last 8 s were one job's reduces. This is a model of fair shares alone, with 1,000 slots, the quiet night's task times and eight seeds. It gives the part of the night after which that had ended.

| four times the weight goes to | the last shuffle's maps | the last shuffle |
|---|---|---|
| none | 0.57 | 0.70 |
| maps that feed reduces, as in `2038deba` | 0.35 | 0.63 |
| **those and their reduces** | 0.40 | 0.57 |

Shares between users do not change, so small jobs of other users are not affected. The model has no coordinator, so it does not give the night's length.

## The other questions of that table

- **Recomputed maps.** They are the killed worker's share of the maps of the jobs that have not ended. In nine quarter nights on four workers that was 41 to 93 of 221 to 301 runs, in four to eight large jobs.
  The same model gives 102 to 394 for a whole night, by its seed, with a median of 291 and whatever the weights. So 201 to 411 is what fair shares should give. We did not find why the earlier program had fewer, on other seeds.
- **Publishing after pandas.** Each task's record named 1,020 rows, in a note of about 45 KB. The scheduler read those back in about 90 pages, one after another, and folded a million rows.
  We first blamed the files that hold larger records, which were read one by one. Fetching them together changed nothing, since these were notes. Records over 16 KiB are now files, and equal files are read once.
  With 2 ms of delay, 200 tasks that each looked at 1,500 files published 0.23 s after the last had ended, in place of 0.72. If each also looked at a name of its own, it was 0.41 in place of 0.65. One run each.
- **The scheduler's CPU.** With 100 workers on one machine its profile is flat: 31% in the kernel, 14% allocating and copying, 12% in the runtime, 9% in TLS and framing, and 13% in its own code.
  That is the price of two to three messages a task. Calls beyond one a task say that a slot is free or lent, and to delay them would idle slots. Its machine was 59% idle, so we changed nothing.
- **Connections.** A direct shuffle among 500 workers needs 499 for each, which is the sort's 1,006 for a machine of two.
- **A map's spills** are [still merged](crossing-once.md#a-maps-spills-are-still-merged). With a fifth of the data in memory, on a disk, splits of 256 MiB cost 1.04 to 1.07 times as much, and those of 2 MiB 1.20 to 1.28, in three pairs.
