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

## Not tried

Only root may open `/dev/fuse` on this machine. So a worker that is not root, which mounts through `fusermount3`, has never served `data`. Tasks under accounts have used it.
