# A night of real programs

**The problem.** Our night's tasks last a tenth of a second, and read text that compresses, in 1 MiB blocks. The customer's run for minutes, on
compressed data in 64 MiB blocks, and all need one reference. We could not say what pactfs costs them, so we built `pactfs bench pipelines` and
measured it before changing anything.

## What it runs

Six users each have 3 to 6 samples of 50,000 to 2,000,000 read pairs, in two uneven lanes: 4.4 GB of gzipped reads in all. Each runs a chain of
four jobs, 152 tasks in all: `minimap2 | samtools sort` for each lane, `samtools merge` for each sample, and then `bcftools` for each chromosome beside
100 region queries for each sample. A small job is submitted every 2 s. The troubled night has the usual faults, but its 12 stragglers spin rather than sleep.

| choice | why |
|---|---|
| The same scripts first run on local files, and every published file must have the same checksum | It needs no model of the programs. It took relative input paths, `--no-PG` and `--no-version` to make their headers repeat. `--answers` keeps the checksums, to save a minute in each later run. |
| Sizes do not depend on the seed | The largest sample decides the night, so drawn sizes would drown any change. |
| Quality scores are random, BAMs are at level 1, and variants are called in a quarter of the genome | Slow programs would hide the filesystem. These use 238 to 291 core-seconds for each GB of reads, and the limit was 400. |
| Bytes for the reference and the queries are measured after the night, on new copies | During it, datanodes cannot say which bytes were whose. New blocks are in no cache. |
| An attempt that never reported its CPU time is charged its duration times its cores | At 4ea1618 every stopped duplicate reported 0, which would have hidden most of the waste. |

The first version used what there was: `mount = true`, and a driver that submitted each job when the last had ended. The present one uses `data`,
`outputs`, `cores`, `after` and `each-line`. The programs and their arguments are the same.

## Before

This is 4ea1618 with the benchmark of e7e214e, on a 32-core virtual machine with nothing else on it, with seed 1. The first round waited 77 s for
the host's processors, and the others 6 s or less.

| | bare | quiet | troubled |
|---|---|---|---|
| seconds | 63.7, 53.0, 52.2 | 83.2, 68.4, 66.1 | 80.0, 75.8, 74.8 |
| longest task, s | 47, 39, 38 | 60, 50, 49 | 50, 47, 47 |
| core-seconds, whole machine | 1,276, 1,078, 1,046 | 1,646, 1,417, 1,301 | 1,567, 1,463, 1,580 |
| of attempts that did not commit | | 20, 0, 4 | 147, 200, 228 |
| small jobs' p99, s | | 4.2, 3.6, 3.5 | 3.0, 6.8, 4.4 |

So the quiet night took 1.27 to 1.31 times the bare one. 32 tasks fetched 1,317 MiB to read a reference of 72 MiB, which compresses, and
datanodes served 19 bytes for each that the region queries asked for.

## After

Both programs ran alternately on one machine, and their local outputs had the same checksums, so the work is the same. The host was busy for
most of it. Each time is followed by the seconds for which that run waited for the host's processors, added up over the 32.

| | 4ea1618 with the benchmark of e7e214e | 126c60a | dfc47b2, earlier and on another machine |
|---|---|---|---|
| bare, s | 54.9 (4) | 55.4 (2) | 57.4 (4) |
| quiet, s | 67.3 (5), 83.0 (109) | 77.0 (108), 79.2 (110) | 77.0 (56) |
| troubled, s | not run again | 119.6 (159) | 89.2 (12) |
| quiet: longest task, s | 50, 60 | 56, 59 | 57 |
| quiet: core-seconds outside attempts' commands | 187, 203 | 162, 163 | 247 |
| quiet: core-seconds of attempts that did not commit | 8, 0 | 0, 0 | 0 |
| troubled: the same | | 269 | 190 |
| small jobs' p99, quiet; troubled, s | 6.5, 6.0 | 3.3, 2.3; 1.4 | 5.9; 11.2 |
| MiB fetched for 32 readers of the reference | 1,317 | 164 | 164 |
| bytes served over bytes asked by region queries | 19 | 1.47 | 1.47 |

- **Reached.** No CPU was wasted on a quiet night. The reference crosses once for each of the 4 workers, and the queries are under 2.
  Both troubled nights are within 1.15 times the quiet one plus its longest task, which is about 146 s. In the slower one the worker was killed
  50 s into one of the longest alignments.
- **Missed.** The quiet night was to take 1.05 times the bare one, and took 1.34 to 1.43. We have no run of the new program on a calm host, so
  we cannot say whether it is faster or slower than the old.

We had guessed that the 1.3 was the cost of moving bytes. Mostly it is not: the night is one chain, of the largest alignment, its merge and its calls,
and nearly all of the difference is in that alignment, which takes 39 to 43 s on local files and 50 to 60 s here. It runs while every core is taken. The
bare night gives its first user priority and never runs more than 32 cores' worth. Our scheduler shares between users, and its spare slots took the
total to between 38 and 41 cores' worth. pactfs's own work, and writing 3 copies to one disk, come on top. [The account](#the-account) separates these causes, and finds some of this wrong.

Busy stragglers are also duplicated late. A merge that spun for 30 s got its duplicate after 18 s in one night and 28 s in the other.

## The account

We ran e9bd3a6 on a calm host, where no run waited more than 3 s for processors. A trial build had each script log its start, its end and its CPU time, on local
files too, while a sampler read `/proc`. These are the seconds of the longest chain, from one run each, in this order.

| | bare, in memory | cluster in memory | the same, without spare slots | cluster on the disk |
|---|---|---|---|---|
| the largest alignment | 41.4 | 44.2 | 40.9 | 43.3 |
| upload, publication, and starting the next job | 0 | 0.4 | 0.4 | 1.1 |
| its merge | 7.3 | 7.9 | 7.8 | 9.7 |
| upload, publication, and starting the next job | 0 | 1.5 | 0.6 | 0.8 |
| the calls | 6.2 | 6.4 | 6.3 | 6.4 |
| **the night** | **54.9** | **60.4** | **56.0** | **61.3** |
| core-seconds of the tasks | 1,145 | 1,102 | 1,003 | 1,106 |
| of datanodes; of workers | | 92; 87 | 61; 57 | 62; 64 |

1. **Most of the 22 s was the host.** The same program took 1.12 times the bare night here, and 1.34 to 1.43 when its processors had waited 56 to 110 s for a busy host.
   Those nights had been compared with bare ones that waited 4 s or less.
2. **The scheduler was not the cause in these runs**, though it was [later](#a-second-try-on-a-busy-host). Every project's largest task started within 0.1 s, and at every sample the running commands held at most 32 cores.
   The run without spare slots was faster, but its datanodes also did the same work for a third
   less CPU, which spare slots cannot explain. We blame memory that the virtual machine had never touched, which would have slowed the bare run too. Later runs touch it first.
3. **Outputs were uploaded only after their command**, which took about 1 s of the chain in memory and 2 s on the disk. A merge's output is now [uploaded as it grows](write-behind.md).
4. **The disk.** The night writes about 30 GB to one disk, and the bare one need not sync its 9. From 15 s to 35 s the disk took about 430 MB/s, and later 1,500. Meanwhile the other projects' outputs
   queued for up to 15 s, and half of the cores were idle. The longest alignment hid that. At a steady 320 MB/s no design could finish in less than 90 s, but 500 machines do not share one disk.
5. **The merge reads through FUSE**, which costs its one busy thread about 0.5 s. [The read path](read-path.md#removing-copies-and-wake-ups) says why that stays.

## A second try, on a busy host

The same trial on 4428ee7 has write-behind and the cheaper reads and writes. The host became busy after the first run, so **it gives no ratio**, and the goal stays missed at 1.12.

| in this order | seconds | waited for the host, s | the two waits between jobs, s |
|---|---|---|---|
| bare, on the disk | 53.7 | 4 | |
| cluster on the disk | 81.3 | 259 | 2.5, 0.2 |
| bare, in memory | 59.1 | 185 | |
| cluster in memory | 100.9 | 951 | 0.8, 0.1 |

- **Write-behind works.** The wait after the merge fell from 0.6 to 1.5 s to 0.2 s or less, even on this host.
- **Fair shares can start a long task late.** On the disk the first user's job began with one task, and its second largest started at 17.7 s, after two smaller ones. It ended 8 s
  after the largest. The bare night starts all six at once. We did not find why the smaller went first. That is the next thing to look at, and after it, giving the cores that come
  free to the longest waiting task when there are few.
- **Spare slots do oversubscribe.** In the last run the commands held 35 to 39 cores for the first 25 s. We would next give a spare attempt a lower priority once it has turned out to be long.
- **The last run failed its check.** `user1-merge/s2.bam.bai` was missing, or differed from that of the bare run before it. Its BAM was the same. An index is too small for
  write-behind, but the code that uploads it had changed. The likeliest cause is a [known race in htslib](https://github.com/samtools/htslib/pull/1672), mended after our version 1.16,
  when `--write-index` is used with threads, as that merge does. But 1,900 small local merges under load all gave one index, so at first this was not shown.
  We then reproduced it without pactfs. The same merge on local files, pinned to one core with its main thread at nice 19, gave the same BAM and a different index in 4 runs of 4, and three different
  ones among them. Unhindered, it gave one index in 3 of 3. The failed night's host was that short of processors, though its file was not kept, so we could not look at it. The merge now runs `samtools index` afterwards, which gave one index
  under both conditions, and the check is unchanged. That adds a pass over each merged BAM to the bare night and to ours alike, so later times do not compare exactly with those above.

## The other bare night

`bench night --bare` was meant as a limit, but took 8.2 s on 32 cores for about 125 core-seconds of work. We expected a slow dispatcher or a
long tail of reduces. It was neither: a trace showed all 32 slots taken until the last fifth of a second. Sampling the threads' kernel stacks, on a busy
machine, found 14 of the 32 asleep on locks. Six were making or removing working folders in one parent, and the rest waited for the driver's
`mmap_lock`, which starting any program or thread takes in order to map and unmap a stack.

| driver | seconds, seed 600 |
|---|---|
| one process | 8.2, 8.7, 8.2 |
| without needless folders, and with pooled threads to feed maps | 7.1, 6.6, 7.0 |
| the same, with 2 tasks for each core | 7.1, 6.9, 6.7 |
| the same, with 4 | 6.8, 6.5, 6.4 |
| **a process for each job, sharing slots through a pipe as `make` does; no needless folders** | **4.6, 5.0, 5.2** |
| the same, with 2 tasks for each core | 4.5, 5.0, 5.1 |

More tasks did not help, because the lock is serial. The last two rows are from another machine of the same kind. The trials with pooled threads and
more tasks were a few lines each, and were not kept in the history. The tasks' own programs use 81 to 88 core-seconds, which is 2.5 to 2.8 s on 32 cores, and
with sorting and merging the machine uses 118 to 128. So the bare night now keeps about four fifths of the cores busy, and
every ratio to it that we gave before flattered us.
