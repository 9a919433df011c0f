# Stages that are only `cat`, and what else was tried on the night

## The problem

The goals were a troubled night 1.7 times as fast as that of `abba8b6`, and a sort 2.5 times as fast as Spark's. The first ideas were to prepare the next task, and to store the last one's output, outside a slot.
Workers do both already. `scripts/night-account` now shows the time in slots apart. This is a troubled night at half scale, seed 7, on tmpfs, on an idle machine with 32 AMD EPYC processors. It took 4.4 s.

| tasks | in slots, s | their own CPU, s | storing and committing afterwards, s |
|---|---|---|---|
| patch | 45 | 5 | 32 |
| scatter | 26 | 9 | 41 |
| maps of words | 31 | 16 | 2 |
| all others | 26 | 12 | 10 |

So slots were full 92% of the time, while 18% of the processors idled. A patch task holds its slot for 85 ms, for 64 calls to its worker. [Earlier](waiting-for-a-core.md) we traced that to waiting for a core at each wake-up.

## What was tried

One trial build, of profile `quick`, had a switch for each. It was never on main. There were three rounds on that machine. The first night and sort of all were cold, and are left out (5.28 and 3.62 s).
The sort is of 2 GB of noise in 64 MiB blocks, on tmpfs.

| | the night, s | the sort, s |
|---|---|---|
| no switch | 4.31, 4.39 | 2.16, 2.25 |
| **no process or pipes for plain `cat`: kept** | 4.39, 4.39, 4.41 | **2.02, 1.90, 1.97** |
| pipes of 2 MiB for root, so that a whole split waits in one | 4.53, 4.31, 4.33 | |
| four times the memory for runs | 4.38, 4.37, 4.44 | with `cat` too: 1.95, 1.83, 1.89 |
| huge pages for the heaps of workers and datanodes | 4.47, 4.29, 4.56 | |
| eight threads in a worker, not four | 4.58, 4.40, 4.49 | |
| three times as many tasks prepared ahead | 4.58, 4.45, 4.58 | |
| all of them | 4.73, 4.56, 4.56 | |

**None moved the night.** We had expected more tasks ahead to fill the idle processors. The row on pipes proves nothing: we found afterwards that root
on such a machine can lack `CAP_SYS_RESOURCE`, without which that size is refused.
With every switch on, small jobs' p99 rose from 0.2 s to as much as 0.9. More memory for runs gained 4% of a sort, which is not worth taking it from tasks.

Skipping `cat` gains 12% of a sort. It is Hadoop's identity mapper and reducer, without a key in the spec. `bench sort` has `cat` at both ends, so a sort whose map does real work should gain about half as much.
The attempt still takes a slot and gets its folder. A job with any `env` runs the real program, since `PATH` or `BASH_ENV` could change what the word means.

## Smaller changes that were kept

These were measured on a busy machine, by samples of CPU time, in one or two runs each.

| change | before | after |
|---|---|---|
| A sort's text gets 32 MiB at once when it passes 2 MiB, so the allocator uses the same mappings again. Faults while it grows, as a share of a sort | 4.7%, 6.7% | 1.0% |
| Repeated lines are sought in three passes, of which one only reads. That search, as a share of a night | 4.9% | 4.1% |
| the same alone, for 160,000 words, best of 30 | 2.30, 2.55 ms | 2.26, 2.30 ms |
| A range of 256 KiB or more is fetched by a request of its own, so its holder joins nothing. Copying outside the sorting threads, as a share of a sort | 5.9%, 6.7% | 7.1%: no gain shown |
| Stdout is handed to the stager in whole parts, which it need not copy | | not measured by itself |

Before the passes we tried the same search with no branch on whether a line repeats. Alone it sorted words 8% faster, but in a night it took 5.9%, of which four fifths was waiting for three loads in a row.

## Starting the longest chains first

This was reasoned about, and not built. A job's largest tasks start first already. In `bench pipelines` each chain belongs to another user, so putting one first would break fair shares.
The night's tail leaves about 5 core-seconds idle, of 140.

## The result

**Both goals were missed.** These ran in turn on an idle machine, on its disk, with seed 5519. Neither build had link-time optimisation.

| | `abba8b6` | `2b3e2e5` |
|---|---|---|
| troubled night, s | 11.07, 10.78, 10.92 | 8.91, 9.06, 8.84 |
| its tasks' CPU, s | 95, 88, 90 | 83, 84, 84 |
| longest write stall, s | 0.62, 0.63, 0.61 | 0.53, 0.28, 0.28 |
| commit p99, ms | 528, 536, 513 | 202, 192, 201 |
| analysts' p99, ms | 27, 27, 24 | 33, 35, 29 |
| small jobs' p99, s | 0.28, 0.21, 0.30 | 0.95, 0.26, 0.26 |
| `pipelines --scale 0.2`, once, and its local run, s | 12.9 and 11.4 | 13.8 and 11.9 |
| creates; renames; stats, thousands a second | | 72.6, 66.6, 71.7; 58.1, 54.5, 58.7; 270, 259, 297 |
| a lone create; a lone stat, µs | | 1,078, 1,052, 1,204; 234, 239, 250 |
| writing; reading, MB/s | | 1,034, 946, 741; 6,927, 6,841, 6,900 |
| the same with no local reads | | 1,182, 1,001, 731; 6,467, 6,541, 6,665 |
| random writes, thousands a second | | 17.3, 18.6, 17.9 |

Real programs took 1.16 times their local run, against 1.13. One short run each does not show that they are no slower.

Beside Spark, the sort took 12.86, 3.51 and 2.75 s against 4.32, 3.56 and 3.66. The first was not explained. The night's 32 jobs took 6.34 and 6.03 s against 11.99 and 11.11, and our time limit cut off the third pair.
Spark ran its own code, with one and with two tasks for each core, and the faster counted. `pipe` was not tried.

## What is left

No function of ours takes over 5% of a night. The tasks' programs and bash take a third, much of it in starting. Making those programs lighter would only make the benchmark easier.
[Lending](lending-slots.md) the slots of tasks that wait gave 5 to 10%, and breaks what `--slots` promises.
