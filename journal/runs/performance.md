# Runs of the benchmarks

These are the runs behind [the figures for users](../../docs/performance.md), which also describes the machines.

## The night, against the baseline

The baseline, `5b4b6db`, and `ef8a573` ran alternately on one 32-core virtual machine with nothing else on it,
on seeds 700, 701 and 702.

| night | baseline, s | `ef8a573`, s | `f6d2868`, s |
| --- | --- | --- | --- |
| **troubled** | 21.6, 22.7, 22.3 | **13.9, 12.7, 13.4** | 13.9, 13.2, 13.1 |
| quiet | 23.8, 17.1, 27.4 | 11.1, 10.2, 12.0 | |
| bare | | 10.8, 10.0, 11.9 | |

So on one machine `ef8a573` is no faster than `f6d2868`. Its longest write stall was 0.63 s, its quiet commit p99 28 to 53 ms, its analysts' p99 32 to 39 ms against 52 to 83, and its
small jobs' p99 0.5 s at most. We did not time the orphans.

That machine was slower, as its bare nights show, than the one on which the baseline and `f6d2868` had run in the same way, on seeds 600, 601 and 602:

| night | baseline, s | `f6d2868`, s | medians |
| --- | --- | --- | --- |
| **troubled** | 28.9, 23.8, 24.1 | **9.9, 11.8, 11.1** | 24.1 to **11.1** |
| quiet | 21.8, 19.7, 18.6 | 9.1, 10.1, 10.5 | 19.7 to 10.1 |
| bare | | 7.3, 8.0, 7.8 | 7.8 |
| the round's wait for the host's processors | 4, 3, 5 | 1, 5, 11 | |

| guard | limit | baseline | `f6d2868` |
| --- | --- | --- | --- |
| longest write stall, troubled, s | 2 | 1.24, 1.07, 1.27 | 0.62, 0.61, 0.61 |
| commit p99, quiet, ms | 250 | 681, 563, 502 | 18, 42, 25 |
| analysts' p99, troubled, ms | 100 | 137, 31, 102 | 34, 38, 48 |
| small jobs' p99, troubled, s | 5 | 2.5, 2.4, 3.6 | 0.26, 0.23, 0.21 |
| orphans gone, troubled, s | 60 | not measured | 0.1, 0.1, 15.4 |
| attempts interrupted by the filesystem, troubled | 0 | not told apart | 0, 0, 0 |

The baseline writes more, and so depends more on the disk: on another machine its troubled nights took 26.6, 16.9 and 17.4 s.
[The journal](../the-night.md) tells what was changed since, in order. Its last two rounds were each timed on a machine of their own, alternately:

| troubled night | seeds | seconds | median |
| --- | --- | --- | --- |
| `d27caea` | 400 to 404 | 14.0, 12.3, 12.4, 11.8, 12.0 | 12.3 |
| `799c8c8` | | 10.7, 10.6, 10.6, 10.9, 10.4 | 10.6 |
| `799c8c8` | 500 to 504 | 12.1, 11.0, 11.1, 10.5, 10.1 | 11.0 |
| `b65ff49`, which is `f6d2868` with [a cache that we then removed](../block-cache.md) | | 10.8, 9.8, 10.1, 10.0, 9.9 | 10.0 |

The bare nights on this page are too slow to be a limit, since their driver left cores idle. The present one takes 4.6 to 5.2 s where that took 8.2 to 8.7,
and its tasks' own programs use 81 to 88 core-seconds.

## Targets

Medians of three runs at `f6d2868`, unless the row says otherwise. The baseline was measured only on the whole night, above.

| measure | now | peer | limit | target | result |
| --- | --- | --- | --- | --- | --- |
| quiet night without patch jobs | 6.58 s | Spark 12.39 s | bare 8.52 s (one run) | 3 times Spark | **missed**: 1.88 |
| the same | | | | at most 2 times bare | reached: 0.77 |
| four of its jobs (two runs at `63c473b`) | 1.44 s | MapReduce 85.5 s | | 30 times | reached: 60 |
| whole quiet night | 10.1 s | | bare 7.8 s | at most 2 times bare | reached: 1.29 |
| troubled night | 11.1 s | | quiet 10.1 s | at most 4 s over quiet | reached: 0.7, 1.7, 0.6 s |
| the same | | | | no task rerun for a namenode fault | reached |
| storm | 1.66 s | HDFS 20.7 s | | 5 times | reached: 12.5 |
| storm, coordinator killed | 1.95 s | | quiet 1.65 s | at most 1 s longer | reached: 0.3 s |
| creates a second | 87,300 | HDFS 15,800 | | 8 times | **missed**: 5.5 |
| renames a second | 87,800 | HDFS 18,800 | | 4 times | reached: 4.7 |
| stats a second | 335,000 | HDFS 104,000 | | 3 times | 3.2, but only as HDFS slowed; **2.4** in the first run, and 2.5 at `799c8c8` |
| stream write | 609 MB/s | HDFS 230 MB/s | disk / 3: 838 MB/s | 75% of the limit | **missed**: 73%; 87% at `799c8c8` |
| stream read | 6,750 MB/s | HDFS 4,581 MB/s | | level with HDFS | reached: 1.47 |
| sort of 2 GB | 4.61 s | Spark 7.81 s | | 2 times | **missed**: 1.69; 2.12 at `799c8c8` |
| 4 KiB random writes a second, 64 MiB blocks | 16,400 | | 1 MiB blocks: 17,600 | within 20% | reached: 7% slower |
| [a million files removed or listed](#a-million-files-meanwhile), on a slow disk | | | | all guards hold | held in eight runs of nine; **once a write stalled 2.2 s** |
| [past overload](#past-overload), creates (two runs) | | | | throughput holds level | nearly: 86 to 88% at 16 times the callers |
| the same, blocks (two runs) | | | | | **missed**: level at 4 times the callers, 58 to 64% at 16 times |
| the same | | | | memory stays bounded | at most 2.2 GiB a namenode and 1.1 GiB a datanode |

## What holds the misses back

| | bottleneck | next |
| --- | --- | --- |
| the night | CPU, with no function above 5% in the profile of `d706950`, and a fifth idle while tasks wait for calls. Three times Spark would be 4.1 s, half of what the same programs take with nothing of ours around them. Spark's time is that of its own code inside warm executors; with our programs through `pipe`, its one trial took 25.3 s, 3.8 times ours | [fewer wake-ups for each call](../the-night.md#what-is-left) |
| creates, stats | a create [crosses about ten threads and waits for an fsync](../metadata-rates.md#what-is-left), and 512 callers keep only 9 cores busy; the profile is flat | fewer hand-overs between threads |
| blocks past overload | [copies refused after they have crossed the network, and spare ones](../overload.md) | [a window at the client](../admission.md), since built |
| sort, stream write | most likely the disk, which differs from run to run. Both were reached at `799c8c8`, so we ran the two alternately on a slower machine: sort 5.16, 5.33, 5.07, 5.44, 5.44 s then, and 5.28, 5.50, 5.15, 5.61, 5.59 now; stream write 414, 439, 457, 404, 459 MB/s then, and 414, 486, 422, 485, 457 now. So **sort has become 2 to 3% slower**, and streams have not | see whether [smaller groups for the disk](../disk-waits.md) cost that |
| the stall of 2.2 s | not found. It needs the slow disk, which all nodes share | a disk of their own for the namenodes |

## Every run

All at `f6d2868` on one machine, at full scale, in the order run.

| measure | seed | pactfs | beside it | waiting for the host's processors, of CPU time |
| --- | --- | --- | --- | --- |
| night: 32 jobs, 4,968 tasks, s | 2381367368 | 8.75, 6.09, 6.58 | Spark 12.39, 14.68, 11.72; bare 8.52 | 6% |
| creates a second | 2522649222 | 87,326; 91,917; 74,764 | HDFS 17,127; 14,933; 15,839 | 8% |
| renames a second | 2522649222 | 87,767; 86,525; 93,687 | HDFS 21,896; 16,792; 18,812 | |
| stats a second | 2522649222 | 339,494; 334,734; 237,482 | HDFS 142,287; 104,362; 85,480 | |
| sort, s | 1946958910 | 8.59, 4.61, 3.11 | Spark 8.23, 7.81, 7.06 | 4% |
| stream write, MB/s | 3338627255 | 596, 719, 609 | HDFS 218, 243, 230; disk / 3: 838, 871, 797 | 0% |
| stream read, MB/s | 3338627255 | 6,847; 6,520; 6,750 | HDFS 3,592; 4,581; 4,648 | |
| storm, s | 3970658211 | 1.97, 1.66, 1.50 | HDFS 21.14, 20.73, 20.43 | 7% |

- Spark was timed in the fastest of its ways. Its trials, as cold, own code, `pipe`, and own code with two tasks for
  each core: the night 27.34, 15.44, 25.26, 12.76 s; sort 6.30, 6.37, 9.12, 8.30 s.
- A busy host slows Spark's night. On a quiet one it has taken 11.17, 11.37 and 11.01 s, against which ours here would be 1.7 times as fast.
- HDFS's storm was timed with 512 threads. Its trials with 128, 512 and 2,048 took 22.42, 20.20 and 23.70 s, and the cold run
  before them 24.80. The one with 6,000 was not run to its end, for the machine refused so many threads.
- MapReduce was not repeated. At `63c473b`, on a busy host, four jobs of 625 tasks (seed 1384069296) took pactfs 1.71 and 1.16 s, and MapReduce 83.57 and 87.50 s.

The same machine then ran pactfs alone, each run on a new seed, and the variants in turn:

| storm | seconds | commit p99, ms | longest stall, s |
| --- | --- | --- | --- |
| quiet | 1.65, 1.61, 2.02 | 61, 63, 80 | 0.19, 0.22, 0.19 |
| coordinator killed | 1.95, 1.94, 1.98 | 142, 110, 96 | 0.22, 0.25, 0.23 |

| stream | random writes a second | write, MB/s | read, MB/s |
| --- | --- | --- | --- |
| 1 MiB blocks | 11,648; 17,638; 18,628 | 578, 730, 761 | 5,897; 6,642; 6,919 |
| 64 MiB blocks | 12,922; 16,427; 19,483 | 570, 680, 682 | 3,942; 5,292; 5,447 |

### A million files meanwhile

Quiet nights, each on a new seed, while someone removes a tree of a million files, or lists it again and again
with every file's size. Half of the files are in one folder, and one in ten has a block. The guards are watched until that work ends.
All nodes shared one disk, **held to 320 MB/s** from the night's start, since that is what broke a guard before.

| | limit | removing | listing |
| --- | --- | --- | --- |
| the night, s | | 13.9, 13.9, 16.7 | 13.6, 13.8, 13.4 |
| until nine tenths are gone; the slowest listing, s | | 40, 38, 38 | 10.3, 12.0, 13.3 |
| longest write stall, s | 2 | 0.78, 0.84, 1.57 | 1.84, **2.23**, 0.81 |
| commit p99, ms | 250 | 203, 207, 231 | 211, 209, 214 |
| analysts' p99, ms | 100 | 10, 12, 14 | 14, 15, 17 |
| small jobs' p99, s | 5 | 1.5, 1.2, 1.2 | 1.9, 2.2, 1.4 |

No job failed. At `799c8c8`, on a disk that had slowed by itself, commit p99 was 243 to 950 ms; [the journal](../disk-waits.md) has the cure.

On another machine, three more listing nights on the slow disk had stalls of 0.61, 0.44 and 0.86 s, with no change of view, and commit p99 of 203, 197 and 236 ms. With its disk at full speed, one night of each kind
had commit p99 of 71 and 93 ms and stalls under 0.2 s, and their orphans were gone in 6 and 46 s.

### Past overload

These are from before admission by user and the upload window. [Admission](../admission.md) has the later runs.

Each step has four times the callers of the last, and then the second is repeated. No call was given up, and all that was confirmed was found.
There was time for two runs.

| callers who create files | 1,024 | 4,096 | 16,384 | 65,536 | 4,096 again | a namenode's peak |
| --- | --- | --- | --- | --- | --- | --- |
| a second | 75,005 | 120,191 | 116,613 | 106,228 | 111,895 | 2,089 MiB |
| | 128,632 | 125,586 | 120,199 | 107,340 | 116,778 | 2,181 MiB |

| callers who write 1 MiB | 64 | 256 | 1,024 | 4,096 | 256 again | a datanode's peak |
| --- | --- | --- | --- | --- | --- | --- |
| a second | 433 | 475 | 479 | 274 | 406 | 1,118 MiB |
| | 474 | 430 | 495 | 277 | 398 | 1,123 MiB |

At `799c8c8` creates fell to about 70,000 a second, but with steps of 4 s and not 8, so the two do not measure [the change between them](../overload.md). Blocks fell to 304, 454 and 391.
A datanode's peak is that of its queues for large blocks, which refuse more at 1 GiB. A namenode's includes its caches.
