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
