# What a written byte costs

## The problem

A task that wrote 1 GB with three copies cost the cluster 10.9 core-seconds through stdout and 12.0 through a mount. The goals were 3 and 4.

## First, the yardstick

Those figures came from tasks that each wrote one block, so they paid for their start and reused nothing. In 147269a `pactfs bench writes` became four tasks
that each write 512 MiB of noise in 64 MiB blocks. It counts every process of the machine, the tasks' own `cat` too, and deletes each round's output before it
measures the next. That moved the start only to 10.1 and 11.5, so short tasks were not the explanation. The same `cat` into a local file, with a sync, costs 0.57.

## Where it went

This is a profile of the cluster's processes during one such job, on a **busy** Intel machine with AVX-512, in core-seconds for each GB written.
Runs of one build differed there by up to a fifth, mostly in page faults, so trust the rows that changed by more than that.

| stdout | e9bd3a6 | after steps 1 to 3 | times that a byte is touched |
|---|---|---|---|
| the datanodes' page caches, direct writes and fsync | 1.37 | 0.59 | zeroed and copied for each cached copy |
| TCP, at both ends | 1.43 | 1.02 | zeroed once and copied twice for each copy |
| copies in our processes | 1.00 | 0.87 | 1 into the block; for each copy 1 into TLS and 3 out of it; now 1 more before a direct write |
| `cat` and its pipe | 0.95 | 0.90 | 3 |
| the cipher | 0.51 | 0.50 | 2 for each copy |
| sleeping and waking | 0.32 | 0.35 | |
| checksums, and sampling for compression | 0.29 | 0.23 | 1 at the writer, and 1 at each datanode |
| page faults | 0.24 | 0.14 | |
| the rest | 0.63 | 0.68 | |
| **all** | **6.74** | **5.28** | |

A mount cost 7.30 at first. It has FUSE (0.8) and the socket to its worker (0.5) in place of the pipe.

No checksum was computed more often than it must be. Nothing was above a fifth, so no single change could reach the goal.

## The bottlenecks, in the order met

**1. Three page caches.** A plain file here took 0.36 to 0.40 core-seconds a GB through the page cache, at 1.2 GB/s, and 0.03 with `O_DIRECT`, at 2.4 GB/s. Writing in one call,
aligning to 1 MiB and `fallocate` each left it at 0.32 or more. Direct writes [lost once](block-store.md) because readers then go to the disk, and the next job usually reads what the last one wrote.

But a reader needs one cached copy, not three. Since fdec7b2, each 1 MiB part of a block of 8 MiB or more is cached by one of its holders, and the others write it directly.
Holders take turns by part, so a long read still uses all three. Writer and reader work out whose turn it is from the holders' names, so nothing is recorded, and nothing on the disk changed.

The price: a task that reads from the datanode on its own machine now finds two thirds of a fresh block on the disk, not in memory. So does a reader of some blocks that went to a spare or were repaired. We did not measure either.
Smaller blocks are cached with every copy, as before.

Mixing direct and cached writes in one file is safe because one thread writes a segment, and parts never share a page. To try that, six clients wrote, read back and removed 296 files of 42 MB
on ext4 while two loops pulled the segments' tails through the page cache. Every read was right, and no copy was found corrupt.

**2. A wake-up for each packet.** A receiver that is quicker than its sender slept and woke many times in each 1 MiB frame. A frame announces its length, so since d9d96c4 the
socket is given a low-water mark (`SO_RCVLOWAT`) of up to 512 KiB while that much is still to come. With the mark switched off in the same build, TCP took 1.37; with it, 1.02 and 1.13. Reads gain in the same way, though we did not measure that.
A mark above what is still to come would hang the connection. A test trickles frames through a relay, and hung when we took the margin away.

**3. A new 64 MiB buffer for each block.** The kernel zeroes each, and where the host must first find the memory that took up to 1.3 core-seconds a GB. Since bdf07ef workers and commands
keep up to 512 MiB of freed [large buffers](large-buffers.md) for one to two seconds, and use them again.

**4. Small outputs waited for large ones.** This one cost time, not CPU. A night of real programs had shown small jobs with a p99 of 13.5 s while outputs filled the disk's queue. Datanodes give small blocks a lane of their own, but a worker
had one first-come budget for all uploads, with room for three large blocks. So a line of output waited for a block of every other task. The night never showed it, since its blocks are 1 MiB.

Since ba668b3 blocks of up to 256 KiB have their own budget. While 16 tasks of one worker wrote 3 GB, a one-line job took about 1.5 s before (eight jobs, 0.08 to 1.75) and 0.02 to 0.07 s after (64 jobs), on the busy machine.
An output of a few MiB still waits its turn, and we have not run the night of real programs again.

## On a quiet machine: a miss

147269a and 4b285a8, which has steps 1 to 3, ran alternately on an idle virtual machine with 32 AMD EPYC processors.

| | before | after | goal |
|---|---|---|---|
| stdout, core-seconds a GB (one run, the median of its three jobs) | 10.1 | **9.5** | 3 |
| a mount, the same | 11.5 | **10.8** | 4 |
| that whole benchmark, s | 43 | 33 | |
| `bench stream --block-kib 65536`, written MB/s | 997, 914 | 971, 870 | |
| the same, read MB/s | 5,927; 6,154 | 6,251; 6,100 | |
| `bench night --troubled`, seeds 900 to 902, s | 11.6, 10.6, 11.1 | 10.7, 10.7, 10.9 | no slower |
| its analysts' p99, ms | 28, 24, 24 | 34, 27, 25 | |

**We expected a fifth, as on the Intel machine, and got 6%.** Streams are written no faster, and perhaps 4% slower: three copies at that rate are 2.8 GB/s, about all that this disk takes.
Reading from the one cached copy cost nothing, and the night did not change.

## Weighed, and not built

| | why not |
|---|---|
| Kernel TLS | This kernel is built without it, so it could be neither tested nor measured. |
| rustls's unbuffered interface | We read its code in 0.23. It drops one copy on the way in, adds one on the way out, and still puts each record into a `Vec` of its own. |
| A record layer of our own | It would put our own cryptographic code under all traffic. |
| `cubic` in place of the machine's `bbr`, whose pacing sets timers | Tried once: TCP took 1.13 against 1.02. The choice is the operator's in any case. |
| Direct I/O for write-only files in a task's mount | It would save about 0.5. But a reader of the same file could then take the zeros that pad its last cached page for data, as [once happened](mount.md). |
| Passing copies from datanode to datanode | Each copy would still be encrypted, sent and decrypted once. |

## What we would try next

1. rustls 0.24, which is not yet released, if it lets records be encrypted from our buffers and decrypted in them. The copies around TLS are about an eighth of all.
2. A Unix socket, without TLS, to the datanode on the writer's own machine. A worker's first copy goes there, so it would spare most of one hop in three.
3. A part's table in a page of its own, and frames received on a page's boundary, so that a direct write needs no copy. That changes what is on the disk.
4. Serving a task's mount from its worker, which removes the socket and two copies.

On the Intel machine the cipher, TCP, checksums, and `cat` with its pipe alone come to 2.6. So 3 is barely within reach there, with three copies over TLS, and we doubt that it is on the AMD one.
