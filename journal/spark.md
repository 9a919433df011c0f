# A Spark job's commit as one transaction

## The problem

Hadoop's committer moves a job's files into place with many renames, so a driver that dies among them leaves part of a table. Spark's `overwrite` also removes the old table before
the job starts. We can do all of that in one transaction.

## The options

| | |
|---|---|
| The whole Spark job in one transaction | Reasoned, not built. Executors on other machines cannot join one, and a loser's files could not be taken back |
| A Hadoop `OutputCommitter` | Reasoned, not built. It would serve MapReduce too, but Spark removes the old table before any committer hears of the job, and its dynamic overwrite renames partitions by itself |
| Tasks rename their files into a staged table, and the job renames that | Reasoned, not built. One rename commits, but it serves neither `append` nor dynamic overwrite, and late attempts must be fenced |
| **Spark's own `FileCommitProtocol`, with manifests** | Kept |

A task's commit moves nothing, and only tells the driver its files' names. The driver keeps one result for each task, so speculation needs no arbitration. It reaches the cluster through `pactfs batch`, so
the jar has no native code, and a driver that dies closes that process's input, which aborts the transaction.

Attempts write under a scheme of our own. Under `file:`, Hadoop without its native library writes a checksum file beside each file, and starts a `chmod` process for both.

## How it is tested

A program stands between the driver and `pactfs batch`. It kills the driver after five renames, just before the commit, or once the commit has succeeded but before the driver has heard. In another test it kills the coordinator among
the renames, and then turns the commit's answer into `unknown`. Each time one task's first attempt has stalled with its files open, and a speculative attempt has won. pyarrow reads the result.

The first version of those tests proved less than it seemed to, and said so only because it counts the attempts that have files. The stall was in a Python function, which Spark runs ahead of the writer, so the loser had written nothing.
Spark also never speculates in local mode, nor on the host of the first attempt, so the tests run two workers on different loopback addresses.

As a control, once, Spark's usual committer wrote to the same mount, and its driver was killed when 30 files had appeared. That left 31 of 192 files, and pyarrow read
16,147 of 100,000 rows from them without complaint.

## Reading was the slow part

We had expected only writing to need work. The first comparison read a table of 1,536 files in 27 s, where HDFS took 1.1, on a busy machine. Stack samples showed `stat` nearly everywhere. Hadoop's local
filesystem makes five for one file's status, lists a folder one file at a time, and looks for a checksum file at each open. On the mount a `stat` is a request for each part of the path, and took 2 ms there.

`MountFileSystem` makes one `stat` for a status, lists in parallel, and opens no checksum file. On one table, at a load of about 45, twice each:

| seconds | listing | scanning |
|---|---|---|
| Hadoop's | 14.4, 14.2 | 13.5, 12.5 |
| `MountFileSystem` | 2.4, 1.4 | 5.1, 6.0 |

Parquet still makes two `stat`s and two opens for each file, and they are most of what is left. A filesystem for Hadoop that spoke to the cluster itself would need one request. We have not built one.

## Beside HDFS

`verify/peers/parquet` writes one table of 24 partitions in each way, alternately, from one warm JVM with 32 threads, and checks each by digest. Both systems had 8 datanodes on one disk, blocks of 64 MiB, three copies, and a
sync before a write is confirmed. pactfs was a `quick` build of aa040a0. HDFS is as [the peers](fair-peers.md) have it, without Hadoop's native library. Its committer's version 1 is the default. Version 2 moves each task's files
as the task ends, so a job that fails leaves part of its table.

**The machine was never calm for a whole sitting.** There were two, of three runs each, and other work took up to 21 of the 32 cores. Runs in bold were seen to have less than one core of other work beside them. Seconds:

| 100 million rows, 768 files, 1.3 GB | writing, with the commit | the commit | reading back |
|---|---|---|---|
| pactfs | 8.71, **3.12**, **3.74**, 5.63, 3.74, 7.29 | 0.11 to 0.18 | 3.71, **1.68**, **2.04**, 2.09, 2.38, 2.46 |
| HDFS, version 1 | 7.63, **6.21**, **5.03**, 13.64, 8.22, 7.23 | 1.62 to 5.52 | 1.00, **0.80**, **0.80**, 2.41, 1.01, 0.80 |
| HDFS, version 2 | 4.73, **4.39**, 4.02, 12.29, 11.51, 4.30 | 0.01 to 0.03 | 0.84, **0.89**, 1.41, 2.83, 1.74, 0.85 |

| 10 million rows, 1,536 files, 130 MB | writing, with the commit | the commit | reading back |
|---|---|---|---|
| pactfs | 5.44, 2.91, 5.66, 3.02, 3.43, 5.59 | 0.21 to 0.27 | 4.43, 2.40, 8.76, 2.24, 2.19, 5.41 |
| HDFS, version 1 | 10.77, 8.04, 25.66, 27.23, 14.10, 6.80 | 4.18 to 12.61 | 0.89, 0.74, 3.06, 2.11, 1.35, 0.70 |
| HDFS, version 2 | 3.71, 3.33, 15.08, 10.98, 7.88, 3.20 | 0.01 to 0.03 | 0.78, 0.73, 2.60, 1.38, 1.15, 0.73 |

Two things hold through the noise. Our commit is over ten times quicker than version 1's, and that is most of the difference in writing. HDFS reads these small files two to three times as fast. Whether we write faster than
version 2 these runs cannot say. Spark's usual committer over the mount was not timed.
