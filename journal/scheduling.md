# Scheduling thousands of short tasks

Fair shares, the scan and the rules for stragglers have since changed: see [packing.md](packing.md).

## The problem

The night is 6,000 tasks on 32 slots, and each command uses 6 to 50 ms of CPU. Hadoop's heartbeat alone is a second. A slot that
waits for a fetch, a commit and the scheduler between two commands would be idle much of the time. Twelve attempts sleep for 30 s,
longer than the whole night. And the same scheduler must suit 6,000 slots of hour-long tasks.

This is the first design, from arithmetic. Its alternatives were reasoned about, not measured. The figures were taken on 32 shared cores
with a load average near 60, so they are upper bounds.

## A slot is held only while a command runs

An attempt fetches the start of its input before it asks for a slot, and sorts, uploads and commits after giving it up. Workers always
have a poll waiting, and report the newest *state* of each attempt, so reports coalesce under load and nothing queues up while a
worker is cut off.

A worker holds up to as many waiting attempts as it has slots. A fixed queue would strand a task behind an hour-long one while another
worker idles, and stealing needs a protocol of its own. So the depth follows the worker's exits in the last quarter of a second, which is
zero behind long tasks, and an attempt that still waits 400 ms is handed back with its number unused.

Commands are spawned by small reused processes (see [jobs-exactly-once.md](jobs-exactly-once.md)), never by forking the worker. Pipes hold
256 KiB. We wanted 1 MiB, but an unprivileged user's pipes are by default limited to 64 MiB in all, after which every new pipe is tiny.

## Fair shares

Each free place goes to the user with the fewest slots, then to that user's job with the fewest. Ties go to whoever was served longest
ago; by age instead, a new job would starve whenever jobs outnumber slots. Nothing is preempted, so a newcomer waits for one task to end.
The choice is a plain scan of jobs and workers. We expected to need heaps at 500 workers, and do not:

| workers of 12 slots | jobs | the board's time for one task | the longest tick |
|---|---|---|---|
| 4 | 40 | 6 µs | 0.06 ms |
| 500 | 40 | 17 µs | 0.7 ms |
| 500 | 600 | 64 µs | 1.7 ms |
| 1,000 | 600 | 69 µs | 1.5 ms |

That is 40,000 tasks through the board alone, with three reports each and no network. Ended jobs leave the board, so history costs it nothing.

## Stragglers

Comparing with finished peers, as Hadoop and Spark do, cannot help a stage of one task. A fixed limit of a second would run every long task
twice. So the warden reads `/proc` and says whether a command is *asleep*: no process runnable, under a tenth of a core used, and no
request to the filesystem outstanding.

| | a peer has finished | none has |
|---|---|---|
| asleep | after twice the peers' mean, at least 0.2 s, or 0.1 s if a slot is spare | once asleep for 0.6 s and for half its life |
| busy | after three times the mean, at least 1.5 s, if a slot is spare | never |

A job has at most three duplicates, or a tenth of its attempts, at once. None starts while the scheduler's own reads of its lease are slow,
since tasks are then waiting for a namenode. A duplicate that gets no slot in 400 ms runs without one. We did not lend sleepers' slots to
other tasks, because `--slots` also bounds memory.

## Measured

Seconds for `pactfs job run`, three runs each (five for the first), on 4 workers of 8 slots.

| job | seconds | attempts for tasks |
|---|---|---|
| one map and two reduces | 0.08 to 0.12 | 3 for 3 |
| 3,000 maps that run `true` | 1.51, 1.08, 0.97 | 3,000 for 3,000 |
| one task whose first attempt sleeps 30 s | 0.80, 0.83, 0.85 | 2 for 1 |
| the same, among 31 quick peers | 0.34, 0.32, 0.34 | 33 for 32 |
| 32 tasks of `sleep 1`; after 0.3 s the scheduler is killed | 1.08, 1.08, 1.13 | 32 for 32 |
| ... the scheduler is paused | 2.17, 2.07, 2.07 | 32 for 32 |
| ... a worker is killed | 2.12, 2.10, 2.09 | 40 for 32 |
| ... a worker is paused | 2.44, 2.41, 2.39 | 40 for 32 |

The standby answered 0.05 to 0.07 s after a kill, and 1.7 s after a pause. An empty task cost its worker 1.1 ms of CPU, the coordinator
0.3 ms and the scheduler 0.08 ms, besides bash and its warden.

Workers at first tried the schedulers one after another. On paper a worker could then be waiting on the paused one for the whole
of its successor's 0.5 s of grace, and see its tasks handed out again. They now ask all at once.

## What is still slow

A command that waits for the filesystem keeps its slot. In one troubled night at scale 0.4, on a heavily loaded machine, a patch task took 357 ms
from its start to its commit for 12 ms of CPU, and a scatter task 202 ms for 47. That is the first place to look.

## What faults cost the troubled night

Each interrupted attempt now has a cause, which `pactfs bench night` counts. Three troubled nights at f11b079, on tmpfs and a machine so busy that their
seconds (21 to 22) mean nothing. Shares are of the time that all attempts ran.

| seeds 701, 702, 703 | attempts | share, % |
|---|---|---|
| interrupted by the filesystem, or by a conflict | **0, 0, 0** | |
| lost with the killed worker | 16, 16, 15 | 0.5, 0.8, 0.6, with the next row |
| reduces stopped since their input was lost with it | 6, 15, 6 | |
| maps recomputed | 258, 355, 178 | 1.6, 2.6, 1.5 |
| planted failures | 111, 127, 129 | 1.5, 1.6, 1.7 |
| duplicates, for 12 sleepers | 13, 13, 12 | 0.9, 0.8, 0.9 for the losers |

So neither the paused replica nor the killed coordinator interrupted an attempt. One duplicate on the first night was needless, long after both. On the
second, one of the twelve tasks had two.

**Another order would spare little.** We hoped that finishing jobs sooner would leave fewer runs exposed, and that starting the largest first would
shorten the idle tail. Either effect is smaller than the noise of a real night, so this is **a model, not a measurement**: 32 slots, the night's
sizes of jobs, task times within 40% of fixed means, no overheads, and a quarter of the runs lost at 70%. Means of 40 nights.

| among a user's jobs | seconds | maps recomputed | idle tail, s |
|---|---|---|---|
| **fewest slots, then in turn: kept** | 10.68 | 263 | 0.06 |
| reduces first | 10.66 | 226 | 0.06 |
| fewest slots, then most work left | 10.61 | 197 | 0.06 |
| least work left | 10.55 | 154 | 0.06 |
| most work left | 10.78 | 353 | 0.08 |
| ignoring users too: all jobs that shuffle first | 10.39 | 0 | 0.06 |

The tail is one task long whatever the order, since a job can use every slot. The best order within users' shares gains 1%, and can
starve a job, when shares between jobs are promised. The last row wins only by knowing when the worker will die.

**Two waits were worth shortening.** A worker took no more work once 40 of its attempts were committing, which is a quarter of a second's worth, and a paused
replica stalls commits for 0.6 s. The limit is there for memory, and quick tasks print little, so it now grows by about a second's worth of recent exits.
And a sleeper's duplicate waited 0.2 s even with slots idle; then it now waits 0.1 s. Jobs that only sleep, so that the machine's load matters little,
on 4 workers of 8 slots, in turn:

| seconds | 7c2c3d2 | f11b079 |
|---|---|---|
| 2,000 maps of `sleep 0.04` | 2.87, 2.98, 2.82, 2.86 | 2.92, 2.80, 2.82, 2.86 |
| the same, with a name-replica paused after 1 s | 3.13, 3.12, 3.13, 3.14 | **2.82, 2.84, 2.83, 2.87** |
| 16 quick maps, of which one first sleeps 30 s | 0.30, 0.29, 0.31, 0.30 | **0.19, 0.20, 0.22, 0.23** |

The two were not timed alone on a whole night. More commits now wait out the stall, so a troubled night's commit p99 is part of it: 372 to 435 ms in the nights
above, and 249 ms in one before. The longest stall is unchanged.
