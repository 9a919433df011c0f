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
total to between 38 and 41 cores' worth. pactfs's own work, and writing 3 copies to one disk, come on top. We have not separated these causes.

Busy stragglers are also duplicated late. A merge that spun for 30 s got its duplicate after 18 s in one night and 28 s in the other.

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
