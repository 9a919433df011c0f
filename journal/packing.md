# Tasks of many cores, many gigabytes and uneven size

## The problem

[The first scheduler](scheduling.md) was made for tasks of one slot and a tenth of a second. Real ones take several cores for minutes, and differ
tenfold in size. All figures here are from a shared machine of 32 cores with a load average of 40 to 75, and from unoptimised builds, unless they say otherwise.

## Choosing without a scan

Jobs that want a slot are kept in the order of their dominant shares, and workers with room are indexed by free cores and then memory. Room is offered to jobs in
that order, and each takes it, reserves it or declines. Room that all have declined is not offered again until it changes, a job begins to want, or the next tick.

| workers of 12 slots | jobs | the board's time for one task | a tick, every 50 ms |
|---|---|---|---|
| 8 | 8 | 4 µs | 0.01 ms |
| 500 | 1, of a million tasks | 5 µs | 0.5 ms |
| 500 | 1,000, of 600 users | 22 µs | 2.6 ms |
| 500 | the same, of 1 to 8 cores | 19 µs | 2.4 ms |

That is `cost_of_choosing_a_task`, with one report for each task. The scan took 64 µs at 500 workers and 600 jobs, with three reports, so the two are not strictly comparable.
A tick still visits every worker, job and live attempt, and so corrects any index that a change failed to mark.

**Wide tasks** reserve a worker, as in YARN. A reservation that lasts until it is met needs rules for jobs that end, workers that die and shares that change.
Ours is dropped at every tick and every freed slot, and is made again only if it is still that job's turn. It counts in the job's share.
We kept spreading tasks over the roomiest workers. Best fit would leave whole machines free for wide tasks, but would crowd disks and networks. That was not measured.

## A spare slot, or pausing

With every slot held, a newcomer's task runs beyond the slots. It can share the cores, or a long task can be stopped for it with `SIGSTOP`. We built both, and
pausing is in d6d9429. Two workers had two slots each, and their tasks were pinned to two cores. Four tasks of 15 CPU seconds held the slots, and another user ran jobs of three tasks.

| | **spare slot: kept** | pausing |
|---|---|---|
| a job of 0.5 s tasks, nine runs | 2.6 to 2.9 s | **1.6 to 1.7 s** |
| the longest that a long task stood still meanwhile | **0.01 s** | 0.5 to 1.0 s |
| a job of 8 s tasks, one run | 18.7 s | **10.6 s** |
| the longest that a long task stood still meanwhile | **0.01 s** | 8.0 s |
| the long job's attempts, and its CPU seconds | 4, and 60.0 | 4, and 60.0 |

Pausing is quicker for the newcomer, whose task has a core to itself. But both meet the 5 s, and nobody can know that a newcomer's task is short. If it lasts
an hour, somebody else's program stands still for an hour, with its connections and its memory. Pausing also has to stop the victim's timeout, hide it from the search
for sleepers, and race with its forks. A spare slot needs three lines on the worker. Neither frees any memory.

Our first series of runs showed no difference at all, because the pause had not been wired in. The column of the longest halt gave that away.

At first a task of any width could have a spare slot. The test for starvation then passed through the spare slot, with eight cores too many on a worker, and said nothing
of reservations. Spare slots are now for one or two cores.

## Stragglers, by size

An attempt is expected to take its peers' mean time, scaled by its input. A task that is given only a sample's name has no known size, so the bytes that its processes have
read and written count as well. A large task moves more as it runs and is never late. A task that spins, or sits on a slow machine, is.

| one run each | 4ea1618 (release build) | d6d9429 |
|---|---|---|
| 12 files through `xz`, three of them ten times as large | 4 duplicates, 55 CPU seconds | 0 duplicates, 40 CPU seconds |
| the same, as `each-line` | | 0 duplicates |
| the same, and one first attempt spins for a minute | | 1 duplicate, which won |
| 300 tasks of `sleep 6` on 300 slots | 33 duplicates | 3 duplicates |
| `bench pipelines --scale 0.05`, two seeds | | 152 attempts for 152 tasks |

The three are probes: until one task of a stage has finished, a stage that is stuck cannot be told from one that is waiting. A task that needs much more CPU than its peers
for the same bytes still draws a duplicate. If it wins anyway, the stage's threshold rises above it.

## Admission

A slot is free once its command exits, so tasks that end faster than the coordinator commits pile up there: 27,000 attempts were once open on 6,000 slots. The scheduler now
shrinks each worker's open attempts while commits wait over 150 ms. **This is a model, not a measurement:** 500 workers of 12 slots, tasks of 0.1 s, and a coordinator that takes 3,000 commits
a second, from the fourth second to the fourteenth.

| | commits, of a possible 30,000 | the longest queue |
|---|---|---|
| only each worker's own bound, as before | 30,000 | 88,150 |
| adjusting at each tick | 30,000 | 3,802 |
| **and starting nothing at twice the wanted queue: kept** | 30,000 | 700 |

We had expected the tick to be soon enough. But when 6,000 tasks end together, their successors are handed out before it comes.

Nothing is throttled below 512 waiting commits, so small clusters are unaffected. Attempts that ran for over 10 s are not counted, since they may be uploading.
