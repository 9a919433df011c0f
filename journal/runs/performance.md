# Runs of the benchmarks

These are the runs behind the earlier figures in [the page for users](../../docs/benchmarks.md), which also describes the machines. [The merged tree's](../reunion.md#timed-beside-both-parents) are apart.

## At `90bbd2f`

These ran on fresh machines of 32 AMD cores that ran nothing else, with release builds unless it says otherwise. Runs that are compared alternated on one machine. Every answer was checked.

| troubled night, s | seeds | runs | median |
| --- | --- | --- | --- |
| `4ea1618` | 2201 to 2204 | 12.35, 10.98, 10.68, 10.64 | 10.83 |
| `90bbd2f` | | 9.56, 9.73, 11.03, 10.32 | 10.02 |
| `90bbd2f`, another machine, whose host was busier | 2301 to 2306 | 10.56, 10.59, 10.75, 10.02, 11.15, 10.58 | 10.59 |
| `f82b072`, with quotas, audit, revocation and packed rows | | 10.43, 10.53, 10.80, 10.97, 10.90, 11.02 | 10.85 |

So the night is 1.08 times as fast as at `4ea1618`, **against a goal of 1.4**, and one pair of the four went the other way. The host counted 342 to 372 CPU seconds for each whole run, against 380 to 430. The later features cost 2.4% by medians
and 1.6% by means, with no more CPU, which is inside the range of the runs. No quota was set. Two runs each of `bench meta` gave 76,000 and 74,300 creates a second before them, and 71,500 and 73,800 after.

The quiet night took 9.70, 9.12 and 8.79 s, with commit p99 of 30, 26 and 26 ms. On the second machine the bare one took 4.55, 4.73 and 4.73 s, and its tasks 86 to 89 core-seconds. A storm with the coordinator killed took 1.54 s.

| measure | blocks | seed | pactfs | beside it |
| --- | --- | --- | --- | --- |
| night of 32 jobs, s | 64 MiB | 3712744183 | 7.43, 7.41, 7.30 | Spark 15.23, 14.79, 12.93; bare 5.00 |
| | 1 MiB | 1569426898 | 7.67, 7.18, 7.13 | 13.50, 12.93, 12.37; bare 4.37 |
| four jobs, s | 64 MiB | 2138083608 | 0.82, without whole-program optimisation | MapReduce 62.16 |
| | 1 MiB | 4046963471 | 1.00 | 62.78 |
| sort of text, s | 64 MiB | 386357431 | 3.51, 3.48, 3.74 | Spark 4.42, 4.25, 4.64 |
| | 1 MiB | 2364294039 | 3.87, 3.41, 3.49 | 6.76, 6.82, 7.02 |
| sort of noise, s | 64 MiB | 386357431 | **8.92**, 3.93, 4.12 | 5.73, 5.15, 4.39 |
| | 1 MiB | 2364294039 | 4.25, 4.11, 3.88 | 7.30, 7.30, 7.51 |
| storm, s | 64 MiB | 1327085500 | 1.49, 1.47, 1.36 | HDFS 19.77, 19.42, 19.06 |
| | 1 MiB | | 1.37, 1.40, 1.57 | 19.49, 19.82, 20.08 |
| stream write, MB/s | 64 MiB | 4174214233 | 469, 464, 450 | HDFS 466, 553, 572; disk / 3: 788, 812, 829 |
| | 1 MiB | | 716, 673, 675 | 219, 228, 228; disk / 3: 867, 800, 756 |
| stream read, MB/s | 64 MiB | | 6,354; 6,522; 6,562 | 8,306; 9,223; 11,380 |
| | 1 MiB | | 7,295; 6,523; 6,412 | 3,776; 3,943; 4,816 |
| creates a second | | 2705890381 | 87,909; 86,801; 89,689 | HDFS 16,681; 19,311; 18,732 |
| renames a second | | | 86,645; 89,665; 93,712 | 20,908; 19,560; 20,363 |
| stats a second | | | 380,971; 365,931; 391,919 | 154,070; 158,070; 153,997 |
| real programs, s | 64 MiB | 3357161329 | 66.13, using 1,191 CPU seconds, of which the tasks 1,065 | local files 56.59 |

- Spark was timed in the fastest of the ways tried. With our programs through `pipe`, its one trial of the night took 25.8 s. For the sorts `pipe` was not tried, and for the night with 1 MiB blocks only the way that had won before. HDFS's storm had 512 threads, which had been its best.
- The host withheld 6% and 3% of the CPU during the two nights beside Spark. On a quiet host Spark's night has taken 11.0 to 11.4 s.
- `meta` makes empty files, so it ran at one block size.
- The first try of MapReduce with 64 MiB blocks failed the check of its output. Our driver had let Hadoop make each block one split. eda3d4d mends that. Earlier tries of the nights did not start, since the bare night then needed the program's file to be named `pactfs`.
- **Large blocks are written more slowly than small ones**, which we did not expect: [earlier runs](../cheaper-writes.md) on a faster disk had reached 900 MB/s. With no peer beside it, four more runs gave 512 to 524 MB/s. We did not find the cause.
  We would look first at how many direct writes each datanode keeps in flight, and at the start and end of a run, since each file is only four blocks.

The troubled nights' medians were a longest write stall of 0.62 s, an analysts' p99 of 34 ms and a small jobs' p99 of 0.26 s. In the plots "now" is `90bbd2f`, a bar is the median, and its dots are the runs.
`scripts/plot bars journal/runs/plots/NAME.{tsv,svg}` draws one.

![The night's seconds](plots/night.svg)

![Jobs: shorter is better](plots/jobs.svg)

![The filesystem: longer is better](plots/filesystem.svg)

## Between `f6d2868` and `90bbd2f`

These figures were on the page for users until the runs above replaced them. "The present version" is `36be254` for the night, and `4428ee7` after that.

The present version is no faster. Timed alternately with its predecessor, its troubled night took 10.4, 10.0 and 10.6 s against 10.7, 9.6 and 9.6 s. Its quiet night took 9.3 s, in one run.
With one datanode ten times slower than the others the quiet night took 9.1, 9.1 and 8.8 s, and with that datanode absent 8.8, 8.9 and 8.8 s.


The *bare* night runs the same programs on local files, with no cluster. It takes about 5 s. The charts on this page show it at 7.8 s or more, since
its driver then left cores idle. [Where the night's seconds go](../lending-slots.md#the-account) has the account of a recent one.

### A night of real programs

`pactfs bench pipelines` takes 4.4 GB of gzipped paired reads to variants with minimap2, samtools and bcftools, in 64 MiB blocks of data that does not
compress. It needs 32 cores and about 45 GB of disk for these figures. The host was busy during all of these nights but the first quiet one and the local ones.

| | before `data` and `outputs` | with them | target |
| --- | --- | --- | --- |
| the same commands on local files, s | 55 | 55 | |
| quiet night, s | 67, 83 | 77, 79 | 1.05 times the local run: **missed** |
| troubled night, s | | 120 | 1.15 times the quiet one plus its longest task, 147: reached |
| CPU of attempts that did not commit, quiet | 0.6%, 0 | 0, 0 | under 1%: reached |
| MiB fetched when 32 tasks on 4 workers read a reference of 72 MiB | 1,317 | 164 | once for each worker: reached |
| bytes served over bytes asked, for 100 region queries | 19 | 1.5 | 2: reached |

On a calm host the quiet night took 61.3 s against 54.9 s for the same commands on local files in memory, in one run each of `e9bd3a6`. That is **1.12 times**, so the target of 1.05 is still missed.
The present version has been run only on a busy host, where it took 81 s and 101 s. The second of those runs failed its check on one index file, perhaps through a known race in samtools.
[The journal](../real-programs.md) has every run with its commit, and where the time goes.

### What reading costs

`pactfs bench reads` gives the core-seconds that each GB adds to a local read, over all processes. It uses 64 MiB blocks of data that does not compress, a cold cache in the workers, and TLS.
These are two runs of each version on a busy host. All four targets are **missed**, and [the journal](../read-path.md#removing-copies-and-wake-ups) says where the CPU goes.

| | `e9bd3a6` | `4428ee7` | target |
| --- | --- | --- | --- |
| stdin, as lines | 4.1, 4.1 | 3.6, 3.7 | 0.6 |
| stdin, as bytes | 3.5, 3.6 | 3.6, 3.6 | 0.6 |
| `data` | 5.8, 4.3 | 5.0, 4.9 | 1.0 |
| `mount = true` | 7.3, 6.3 | 5.4, 5.5 | 1.0 |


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

## The mount beside the library

`pactfs bench mount` compares reads and writes of 1 MiB with the client library's. These figures are in MB/s, as the median and range of three runs
on a quiet machine of 32 cores that also ran the cluster, with its data in memory. They are from `bcef336`, before read-ahead was made to grow more slowly.

| | library | mount | share, in the worst run |
|---|---|---|---|
| writing one file | 1,399 (1,374 to 1,504) | 1,249 (1,163 to 1,255) | 83% |
| reading one file | 2,197 (2,014 to 2,429) | 1,453 (1,406 to 1,678) | 66% |
| writing eight at once | 1,377 (1,348 to 1,510) | 1,389 (1,327 to 1,427) | 95% |
| reading eight at once | 3,447 (3,180 to 3,482) | 2,687 (2,617 to 3,063) | 76% |

The aim is half. One reader is bound by one thread's copying, so where the library is faster still it gets less: 45% of 3,700 MB/s in
one trial, in [the journal](../mount.md#reaching-half-the-librarys-speed).
