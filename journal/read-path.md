# The read path of tasks

Tasks read through `mount = true`, which started a process and a mount for each attempt. So every task fetched the reference again and
held its own copy, region queries fetched 19 times what they asked for, and whatever a task read could conflict. This page tells how `data` was
designed, and each bottleneck in the order met.

## Where the cache is

| option | why not, or why |
|---|---|
| a cache of blocks on the worker's disk, under each attempt's mount | The reference crosses the network once, but is in memory once more for each mount. It needs its own bound, sums and cleaning. |
| FUSE passthrough to whole cached files | The file must be whole on the disk before `open` returns, which is wrong for a query of a 100 GB BAM, and `open` does not say which use will follow. It takes root. |
| a mount for each job | A night's jobs have fewer tasks than there are workers, so little would be shared. |
| **one mount for each worker, whose files' nodes are shared by content** | The kernel's page cache is the cache. It is bounded, has no file that a task could open, and a hit costs no request. |

These were reasoned, and only the last was built. Its price is that the cache is only as large as free memory, and is lost when the worker restarts.

**What makes two files the same** is a hash of their extents, which each view locates with its own user's rights. We first meant to use
the position of the last change. But that is not part of a snapshot, and it is lost when the file is removed, so an old version could have passed for another.

**Whose `open` is it?** The kernel names only the node, which many attempts share. So it may not cache a file's name, and the thread that has just looked the
name up is taken to be the one that opens it. That gives the record of what each task read, and says whose attempts to stop when a read fails.

**A hole that we found by rereading.** Any view may fetch for the others, by its snapshot's name. A user could have cancelled his job and made a snapshot of the
same name while a cut-off worker still ran his task, and so have fed other users' tasks his own bytes. Users can no longer take such names.

**No mount namespace.** One would tidy up after a killed worker. But where `/` is not a shared mount it keeps a copy of every other mount for as long as the worker
lives, and sees no later one. A helper process unmounts instead.

## Region queries

`samtools view` reads 32 KiB at a time, and about 170 KiB for each region. Bytes served over bytes asked, for 25 regions of a 93 MB BAM, one run each:

| the kernel's read-ahead, KiB | 32 | 64 | 128 | 256 | 1,024 |
|---|---|---|---|---|---|
| through `data` | 1.58 | 1.87 | 2.46 | 3.24 | 4.61 |

Our own read-ahead used to fetch four times what had been read, in whole MiB. It now fetches a quarter, so what is left is the kernel's: it fetches up to two
windows beyond each run. We chose 64 KiB, and after these runs also made ours ignore a stream's first 256 KiB. Long reads through `data` hardly notice: 4.2 core-seconds a
GB, against 4.1 with 128 or 1,024 KiB. Through `mount = true` as root, which had 2 MiB, eight readers of 256 MiB now take 0.74 to 0.88 s instead of 0.62 to 0.68.

Direct I/O would fetch exactly what is asked. But it shares nothing, and makes a request of every `read`, which real programs make 7.5 KiB at a time.

## What a GB costs: a miss

Eight tasks each run `cksum` on 256 MiB that cannot be compressed, in 64 MiB blocks, over TLS on loopback. Workers' caches are cold, and datanodes' are warm. These are
core-seconds a GB over the whole machine, beyond the 0.3 of a local read: medians of twelve jobs, on a quiet 32-core AMD EPYC. `pactfs bench reads` repeats this.

| | 4ea1618 | bd7d175 | aim |
|---|---|---|---|
| stdin, as lines | 3.9 | 3.9 | 0.6 |
| stdin, as `bytes` | | 3.6 | 0.6 |
| `mount = true` | 5.9 | 6.0 | 1.0 |
| `data` | | 3.9 | 1.0 |

The aims were set on another machine, where the start was 1.6 and 3.0. So they ask for about a third, and we have two thirds for files and no gain for stdin. Three of the twelve `data`
jobs, in the machine's first minute, cost twice as much. A profile just after them was mostly the copy into the page cache, so we blame memory that the virtual machine had never touched.

**No one thing is the cost.** A profile of `bytes` on a busy Intel machine:

| share | |
|---|---|
| 28% | the datanode in the kernel: reading its file 14, sending 11 |
| 13% | the worker in the kernel, mostly receiving |
| 17% | the pipe, at both ends, with its wake-ups |
| 12% | copies in and out of TLS records |
| 7% | AES |
| 5% | checksums, at both ends |
| 4% | a copy on the way to the pipe, which `bytes` no longer makes |

| tried or weighed | result |
|---|---|
| locating 32 MiB at once, with no transaction | Kept. A task that streams asks the coordinator once for each 32 MiB or 2.5 s, not for each 2 MiB. It saves no CPU that shows here. |
| pieces of 256 KiB, or less read-ahead, to stay in the processor's cache | 3.5 to 3.9 core-seconds a GiB with the smaller pieces, and 3.1 to 3.6 with less read-ahead alone, against 3.1 to 3.6. That was on the busy machine, with switches in a trial build that was not kept. |
| a TLS record layer of our own, which decrypts into place | Not built. It could save part of that 12%, and would put our own code under all traffic. |
| `vmsplice` into the pipe | Not built. A task could keep the pages, and read what the worker next put there. |
| reading a datanode on the same machine without socket and TLS | Not built. On 500 machines few reads are local. |

## The night of real programs: no gain yet

`pactfs bench pipelines`, with `data` and `outputs` at dfc47b2. This is one run on a noisy host, against medians of three at 4ea1618, which used `mount = true`.

| | 4ea1618 | dfc47b2 | aim |
|---|---|---|---|
| fetched by 32 tasks on four workers, of a 72 MiB reference | 1,317 MiB | 164 MiB | at most once for each worker |
| 100 region queries, served over asked | 19 | 1.47 | 2 |
| the night, over the same commands on local files | 1.29 | 1.34 | 1.05 |

The night keeps every core busy, and 247 of its 1,555 core-seconds were not the tasks'. At the cost above, its 11 GB of reads explain about 43 of those. It also writes
10 GB, with three copies, and stores a task's outputs only after its command has ended.

**A wrong guess:** that with so little kernel read-ahead, a reader on a saturated machine would wait for our threads at every 64 KiB. Four hashing tasks and their cluster
shared four cores of the busy machine. In about 1.8 s a task slept 0.17 to 0.28 s with 64 KiB, 0.12 to 0.26 s with 1 MiB, and 0.14 to 0.25 s with a short time slice for our threads.

## Removing copies and wake-ups

The bottlenecks are in the order met. Figures here are core-seconds a GB of all the cluster's processes and tasks, with `cksum`'s own 0.3 included. They
are medians of five jobs on a busy Intel machine, under real-time priority, so differences under 0.2 are noise. [On another machine](#the-benchmark-afterwards) the gains were smaller.

**1. The pipe cost more than the cipher.** `write` takes a pipe's memory one page at a time, charges each to a cgroup, and copies under the lock that the reader
needs. That came to 0.8 of 2.9. A small C program fed eight `cksum`s from memory in several ways:

| way into the pipe | core-seconds a GB | |
|---|---|---|
| `write`, with a pipe of 256 KiB or of 1 MiB | 1.30, 1.39 | |
| **`send` to a Unix socket, and `splice` from it** | **0.55** | [Kept](../crates/jobs/worker/src/streams/splicing.rs). With writes of 64 KiB it took 0.83. |
| copy to a new huge page, `vmsplice` it, and unmap it | 0.67 | It is no better, and needs huge pages. |
| `vmsplice` of our own buffers | 0.51 | A task that splices its stdin onward would see the buffer's next use. |

The socket itself cannot be stdin, since programs open `/dev/stdin`. With the kept way `bytes` fell from 3.0 to 2.2. Under ordinary priority, where reader and
writer seldom ran at once, the C program's results were too noisy to rank.

**2. Lines were copied once more, and written 64 KiB at a time.** The middle of a plain split needs only a search for NUL, so it now goes to the pipe from the
buffer in which it arrived. With the first change, `lines` fell from 2.8 to 2.0.

**3. `mount = true` was mostly wake-ups**, about 2 of its 5.6. Each 64 KiB woke a second thread, and each MiB crossed the socket to the worker in five parts.
The receiving thread now answers a read whose bytes are at hand, and the socket takes a whole MiB. That gave 4.5.

**4. It also asked the coordinator twice for each MiB.** Pieces of 1, 2 and 4 MiB gave 4.1, 3.7 and 3.7. We kept 4, which spares the coordinator most.

**5. Through `data`, the kernel's window of 64 KiB costs 0.55.** With 1 MiB, `data` fell from 3.0 to 2.4. So our earlier finding, that long reads hardly notice the
window, does not hold on this machine. But region queries need the small window, and the kernel fixes it when a file is opened. We left it, since 0.55 is a
five-hundredth of what the night's programs use for each GB.

| tried or weighed for `data` | result |
|---|---|
| two threads or one, in place of four | 2.6 and 2.4, against 2.7. One thread would limit a whole worker to what it can copy. Not kept. |
| 4 MiB of read-ahead in place of 16, to stay in the processor's cache | 2.6 against 2.7. Not kept. |
| pushing a long stream's pages with `FUSE_NOTIFY_STORE` | Not built. A push can wait for a page that a pending read has locked, so a killed worker could hang. It also hides how far the reader has come. |
| a wide window, and failing the kernel's read-ahead until a stream is long | Not built. The kernel then asks again 4 KiB at a time, which small files and mappings would pay for. |

The trials of threads, pieces and read-ahead were one constant each, and were not kept in the history.

**What is left of stdin** is about 2.0. The datanode takes a third, the worker's receiving three tenths, and the pipe with `cksum` the rest. On the Intel machine the cipher at both ends,
the checksums and the kernel's three copies between the datanode's file and the worker come to 0.5 with nothing else. So 0.6 cannot be reached while bytes cross TLS and a pipe.

| weighed and not built | why |
|---|---|
| checking sums only at the reader | The datanode's check costs 0.02, and is what starts a repair. |
| reading a datanode on the same machine without TLS | It would save about 1.2 for local bytes, which is half a percent of what the programs use. On 500 machines a file's blocks are spread over many hosts, so few bytes are local. It would also need a second way to enforce tickets' ranges. |
| FUSE passthrough | It needs the whole file on the worker's disk before `open` returns. Writing it there costs as much as filling the page cache does now, and a query would fetch everything. |

**What we would try next** is decrypting into place, since copies in and out of TLS records take 0.2; then large folios and FUSE over `io_uring`, where the kernel has them turned on.
Nothing here measured a datanode that must read its disk, which with 3 PB is the usual case.

## The benchmark afterwards

`pactfs bench reads` ran twice for each program, alternately, on an AMD EPYC whose host was busy: the runs waited 335 s for processors in all. The second new run was under `perf`.

| core-seconds a GB beyond a local read | e9bd3a6 | 4428ee7 | aim |
|---|---|---|---|
| stdin, as lines | 4.1, 4.1 | 3.6, 3.7 | 0.6 |
| stdin, as `bytes` | 3.5, 3.6 | 3.6, 3.6 | 0.6 |
| `data` | 5.8, 4.3 | 5.0, 4.9 | 1.0 |
| `mount = true` | 7.3, 6.3 | 5.4, 5.5 | 1.0 |

**Splicing gained nothing here**, though it saved 0.8 on the Intel machine. The figure does measure long reads: with files of 1 MiB a job cost 0.15 core-seconds, or 0.43 with
`mount = true`, which is 0.07 and 0.2 for each GB of the full run. On this processor the cipher runs without AVX-512 and is the largest item, at 15% of the whole benchmark's profile. Wake-ups are next, at 12%.

## Not tried

Only root may open `/dev/fuse` on this machine. So a worker that is not root, which mounts through `fusermount3`, has never served `data`. Tasks under accounts have used it.
