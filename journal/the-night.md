# The night's bottlenecks, in the order we met them

Unless it says otherwise, each figure is from an otherwise idle 32-core virtual machine. Those machines differed from one sitting to
the next, in processor and in how busy their host was, so compare only within a table. Every output was checked.

## The baseline

Commit **5b4b6db**: the first version whose full nights gave right answers. New seeds for each run.

| night | seconds | commit p99, ms | longest stall, s | analysts' p99, ms | small jobs' p99, s |
|---|---|---|---|---|---|
| bare | 9.3, 8.2, 8.5 | | | | |
| quiet | 20.2, 24.4, 12.9 | 456, 722, 114 | 1.04, 1.28, 0.32 | 20, 14, 14 | 2.3, 3.2, 0.3 |
| troubled | 19.5, 20.2, 15.4 | 580, 602, 443 | 1.19, 1.28, 0.59 | 243, 106, 27 | 2.6, 2.2, 0.6 |

We first tagged 517692e. All three of its troubled nights then failed their check, and all three quiet ones failed too. A compacted
block had been given the id that queries use for themselves, and the client refused the answer. No wrong byte was served.

## 1. Bytes on the disk

`vmstat` showed the slow nights writing 350 to 450 MB/s with a third of the CPU waiting. We had planned for a disk of 1.6 GB/s. Ten
files of 2 GiB, written with fsync, went at 1.6, 2.2, 2.2, 2.1 and 2.0 GB/s, and then at 764, 339, 318, 312 and 322 MB/s. Loading the
input used up the burst, and the night's own 10 GB (our estimate) then went at the low rate. With the cluster on tmpfs the same night
took 13.7 s instead of 26.4. So nothing could help but writing less.

Troubled nights on 63c473b's code, three seeds, in turn:

| | seconds | longest stall, s | analysts' p99, ms | maps recomputed |
|---|---|---|---|---|
| [shuffle on the workers](shuffle.md), and [compression](compression.md): **kept** | **12.7, 12.0, 11.6** | 0.56, 0.60, 0.61 | 29, 29, 30 | 257, 464, 216 |
| shuffle in the filesystem | 13.8, 13.3, 14.0 | 0.58, 0.67, 1.05 | 26, 35, 32 | 0 |
| no compression | 18.4, 17.2, 20.0 | 1.16, 1.36, 1.29 | 283, 362, 50 | 308, 354, 304 |

63c473b is the last commit with a switch between the shuffles. Part of compression's gain is that the smaller input leaves the night
some of the disk's burst; on a disk that is never the limit it would cost a little CPU instead. The night's text shrinks 1.75 to 2.4
times. Data that is compressed already gains nothing.

## 2. Starting processes

With the disk out of the way the night is bound by CPU, and tasks' processes were the largest share.
See [starting-a-task.md](starting-a-task.md).

## 3. Sorting the same word again

Count jobs print 260 million lines, most of them repeats, and sorting them was the engine's largest function. A line that repeats the
last of its key is now only counted. The first two versions traded comparisons for cache misses: `perf
annotate` put two thirds of the time on the load from the table and the increment of the count. The table now holds the count, and lines
are looked up in groups, so that their misses overlap. On a bare night of the word counts at scale 0.1, on a busy machine, that
last step took the sorting and merging code from 2.29, 2.74 and 2.83 core-seconds to 1.85, 1.77 and 1.78.

## What did not help

A fifth of the CPU stays idle, because tasks that call the filesystem hold their slots while they wait. We guessed that they were
waiting for the worker's threads to get a core. Quiet nights at scale 0.4, on tmpfs, in turn:

| change | seconds |
|---|---|
| none | 4.54 (the machine's first run), 3.83, 3.97 |
| tasks and sorting threads at nice 10 | 4.14, 3.86, 3.95 |
| sorting threads alone at nice 10 | 3.94, 3.88, 4.05 |
| both under `SCHED_BATCH` | 4.19, 3.80, 4.04 |
| 8 threads for a worker, not 4 | 4.07, 3.80, 4.10 |
| 1 thread for a datanode and 4 for a namenode, not 4 and 12 | 3.96, 3.73, 3.99 |
| pipes of 1 MiB, not 256 KiB | 3.91, 3.78, 3.94 |

All are within the noise, so none was kept.

Alternately with the baseline, 6ad1148's troubled nights then took 13.1, 12.2 and 11.4 s against 20.9, 16.5 and 23.1; its quiet ones 11.1,
11.6 and 10.1 against 29.4, 17.8 and 16.5; and its bare ones 8.7, 8.2 and 8.0. The host was busier in the baseline's first two rounds.

## 4. No one thing

A profile of a troubled night at d706950, on an idle machine: 12.1 s, in which the processors were busy for 303 core-seconds, half of
it in the kernel, and idle for 80.

| `pactfs` as a task or a call | workers | sorting and merging | datanodes | bash | namenodes | the benchmark | wardens |
|---|---|---|---|---|---|---|---|
| 84 | 58 | 51 | 34 | 26 | 24 | 7 | 5 |

With the cluster on tmpfs it took 11.3 s, so the disk was no longer the limit. We went after each share in turn:

| | what came of it |
|---|---|
| sorting and merging | [two fifths less](cheaper-lines.md) |
| starting `pactfs` | [5 to 16% less, and a fifth less again on a busy worker](starting-a-task.md#loading-it-again) |
| slots that stood still while a paused name-replica was evicted, and late duplicates | [mended](scheduling.md) |
| the idle seventh | [priorities only move the waiting](waiting-for-a-core.md) |
| the namenodes | [more commits a second, but no less CPU on the night](metadata-rates.md) |
| a file for each block; datanodes passing copies along | [neither](block-store.md) [was kept](sending-copies.md) |
| huge pages; never returning memory; link-time optimisation | within the noise |

Together these took the troubled night from 12.3 s to 10.6 s, in five alternate runs each; [docs/benchmarks.md](../docs/benchmarks.md) has them.

## 5. Tasks' calls, again

A timeline of three troubled nights at 197fb5f showed patch and scatter tasks taking about half of all attempts' time, and the processors 12 to 33% idle throughout, most when patch tasks held most slots.

| | what came of it |
|---|---|
| scatter tasks' nine calls | [a courier that starts almost nothing](courier.md): 11.3 s to 10.1 |
| patch tasks' trips to datanodes | [a cache of blocks](block-cache.md): no clear gain, and removed |
| commits that waited for a slow disk | [groups measured in time](disk-waits.md): a guard mended, and the night no faster |
| the sequencer's cost for a patch | [2.6 times as many commits](patch-commits.md), which one machine's night never asks for |

Together, in five alternate runs each, the median went from 11.0 s to 10.0.

## What is left

No function is above 5%. Three times Spark's own code would leave 130 core-seconds for the jobs that it can run, and tasks' processes
alone, with their shells and their starting, take about 70 in a whole quiet night. So we do not expect to reach that figure with tasks that
are processes of a tenth of a second. We would try next: sending a worker only the changes to a patched file's block map, so that a read need not ask the coordinator;
answering a task's write without waking it; and reusing attempts' folders and sockets, which cost 3 core-seconds to make.
