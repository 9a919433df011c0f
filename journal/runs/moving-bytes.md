# Moving bytes and coding them, at the end of 0.4.0

**No idle machine could be had.** These ran on 32 AMD EPYC cores at a load of 20 to 110, built with `--profile quick`, with 64 MiB blocks of noise on tmpfs. CPU times held steady there, but rates did not.
The program had the changes of `0c317de7`. Each yardstick checked its answers.

## Coding

A profile of a conversion had about two fifths of its samples in page faults, zeroing and the kernel's locks. Copies had 6%, BLAKE3 3%, the cipher 3% and the coder 2%. So the digests were not the cost, and they all stay.

Since `92a6873f`, encoding and proving take 1 MiB of each fragment at a time, and neighbouring chunks are joined without a copy. Degraded reads share a block's label, and a cached fragment is read with no change of thread.
Those were not measured apart. These are core-seconds a GB, from three alternate runs of `verify/yardsticks/coding --file-mib 128`.

| | before | after | HDFS, RS 8+4 |
|---|---|---|---|
| converting | 14.1, 14.1, 13.0 | **10.8, 10.1, 9.3** | 23.1 |
| reading copies | 2.2, 2.1, 1.9 | 2.3, 2.1, 2.2 | 3.0 |
| reading fragments | 2.3, 2.4, 2.3 | 2.3, 2.2, 2.2 | 3.2 |
| with 1 of 24 datanodes down | 3.2, 2.9, 3.2 | 2.7, 3.1, 2.9 | 3.4 |
| with 4 down | 6.0, 5.9, 4.6 | **4.5, 4.5, 4.4** | 4.4 |
| rebuilding what those 4 had, for each GB of files | 4.2, 4.8, 4.4 | **2.8, 2.7, 2.9** | |

HDFS ran once, afterwards, with files of 64 MiB, and each figure is the median of three passes after a warming one. That is little for 24 JVMs to warm on, and it had its Java coder, not ISA-L. So the column is unkind to it.
It has no TLS and proves nothing. It converted 0.54 GB/s, unpaced, against our paced 0.18.

- **Converting misses its aim of 3.** Each byte still makes 2.9 hops and is written 1.5 times, and one hop costs about 1.7 here. A proof from small linear fingerprints would spare half the hops. It was not built, since the proof is all that stands before the copies are deleted.
- **A healthy read kept 0.85, 0.62 and 0.94 of the speed of copies**, so the aim of 0.9 is not shown. Nothing in it changed. We suppose that the gap is from a stream's 16 MiB of read-ahead lying on two datanodes, and from dialling eight for a block.
- **With four down, reads kept 0.55, 0.63 and 0.81**, against 0.42, 0.35 and 0.64 before. Only the first of ours, and the first two of those, had a nearly idle machine. The aim is a half.

## Repair

A copy was fetched from a random holder, so the busiest source set the pace. Since `4215bb79` it comes from the holder that has been asked for least, and goes to the less busy of two datanodes.
A cap on each source was not built: a step of repair ends after sixteen busy blocks, which by our arithmetic would idle most of 6,000 disks.

In two alternate runs of `links --mbit 200 --only lost_rack`, with 4 MiB blocks, the share of the links went from 37% and 33% to **51% and 46%**. The busiest link carried 1.6 times what it need, against 2.5.
**The aim of 75% is missed.** Those repairs lasted under 2 s, so heartbeats and the yardstick's polling count for much, and they cannot be set against the 54% of `abba8b6` with 8 MiB blocks. Six runs at 25 Mbit/s were stopped by our time limit with no result.

## Copies

No change was made to this path. These are medians of three, in core-seconds a GB, with TLS on every read. The roofline is that program's best path with a cipher, on tmpfs.

| | pactfs | roofline | over it | at `abba8b6`, on another machine | aim |
|---|---|---|---|---|---|
| `put` | 6.6 | 4.0 | 1.7 | about 2 | 1.5 |
| stdout | 7.9 | 4.0 | 2.0 | about 2 | 1.5 |
| `cat` | 1.7 | 0.75 | 2.3 | 3.0 | 1.5 |
| stdin | 2.2 | 0.86 | 2.6 | 3.4 | 1.5 |
| `data` | 2.8 | 0.86 | 3.3 | 3.7 | 2.2 |

**Every row misses.** The aims for writing were set against direct writes to a disk, whose roofline was 2.7, which makes those two rows 2.4 and 2.9. What is left is [the lane, direct writes and the digest](../cost-of-a-hop.md#what-is-left), and for `data` the page cache that FUSE fills.
`put` held 97 MiB, against an aim of 32.

The rest are single runs. `links` had 48 hosts at 200 Mbit/s and 4 MiB blocks, and another such cluster ran beside it. Its short rows are lower than [with 8 MiB blocks](../../docs/benchmarks.md#moving-bytes).

| | measured | aim | what separates them |
|---|---|---|---|
| share of the links: a lone writer; a lone reader | 84%; 92% | 85%; 90% | nothing crosses twice |
| all read; all write | **47%; 45%** | 75% | the busiest link carries 1.6 times its share |
| all read one cold file of 32 MiB | **29%** | 60% | it carries twice its share |
| bytes read from ext4 for a cold file, by `cat`, stdin, `data` or a mount | 1.00 to 1.01 | 1.1 | |
| `put`; `cat` of 256 MiB, s | 0.35; 0.31 | | |
| the same with a datanode paused | 0.63; 0.50 | | |
| the same through a mount | 0.83; 0.36 | | |
| `put` of 4 KiB; beside a large one, ms | 16; 20 | | |

[Later runs](beside-the-peers.md) have the peers, the disk's limit, `bench pipelines` and Python. Not measured again: coded repair on limited links, and what a repair costs the night.

## Faults in a streamed block

`verify/sim/src/streams.rs` strikes at a random one of a stream's next 80 messages or 24 disk writes, or in a rest. It kills, pauses, cuts off, fills or cuts the power of datanodes, and deposes coordinators.
So the points are sampled, not enumerated. Three planted bugs, `streams_*`, test that story. The fault check's `--streams` (`verify/faults/load/streams.py`) fills blocks slowly under real faults, but aims at no particular point.
