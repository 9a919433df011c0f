# Fewer fsyncs, a fuller link, and the digest

These follow [streamed blocks](streamed-blocks.md). **Every figure is from a 32-core machine with a load average of 50 to 110,** so only counts and limited links are exact. Nothing was measured on a hard disk.

## Fsyncs

A copy of 64 MiB took about 53. No promise needed them: a lane synced each group of parts so that they would not reach the disk in one burst, ahead of a namenode's fsync.

It now hands the disk each run of 4 MiB with `sync_file_range`, in the block's order, and waits for that. A copy takes one fsync, or four if it is streamed. A test of the store counts them.

| option | |
|---|---|
| Start each run, and wait only for the one before. | Reasoned. A datanode's write time would leave out most of its disk's work, so one with only small writes would look sick beside those that stream. |
| Direct writes. | Not tried again; they [lost before](cheaper-writes.md). |
| **Wait for each run.** | Kept. |

By itself, for one `put`, the datanodes' CPU fell from 4.24 to 3.90 core-seconds a GB. All processes took 6.70, 6.73 and 6.94 before, and 6.38, 6.40 and 6.62 after. Its rate stayed at 0.35 GB/s.

With streaming, and with whatever else had changed since 0.2.0:

| | 0.2.0 | now |
|---|---|---|
| `bench stream --block-kib 65536 --scale 0.5`, alternately, written MB/s | 461, 443, 499 | 587, 707, 563 |
| one `put` of 256 MiB, alternately, s | 0.70, 0.61, 0.67 | 0.58, 0.38, 0.96 |
| one `put` of 768 MiB, GB/s | 0.42 | **0.31** |
| a `put` of 4 KiB beside three large ones, with its start, median ms | 57, 47, 49 | 52, 33, 53 |
| `bench mount --block-kib 65536`, one run, written MB/s | 331 | **261**; its reads were a third slower too |

We did not measure the share of the disk's limit, whose goal is 90%. Streams on one lane share a file, so each fsync also writes the others' short runs. A file for each large copy would end that.

## A lone writer's link

A machine with no datanode sent each byte three times. [A chain](sending-copies.md) spares that, but goes at its slowest datanode's pace, and had datanodes dial what a user told them.

So [the writer sends each part to one datanode](../crates/access/client/src/data/exchange.rs), and tells the others to take it from there. Each copy is still a series of the writer's own calls, so failures are handled as before.
A copy takes the parts that others have before it is sent new ones, so a slow datanode falls behind and is not waited for. If a part is late, the writer sends it again itself. An address counts only if a datanode has signed it.

`verify/yardsticks/links --only lone_writer`, with 192 MiB, one run for each figure:

| share of the link | before | **kept** | 8 parts in flight, not 4 | a third of the share of the congestion window |
|---|---|---|---|---|
| 200 Mbit/s, 64 MiB blocks | | **87%** | 76% | 88%, 88% |
| 200 Mbit/s, 8 MiB blocks | 33% | **79%, 82%, 83%** | 84% | 90%, 90% |
| 50 Mbit/s, 64 MiB blocks | | **77%** | | 64% |

The last column is eed345e8. It lost because more in flight makes parts late, and they are then sent twice. For the same reason our first version, which waited at most 0.5 s for a part, carried 1.2 times what it need.

Blocks of up to 3 MiB are sent as before. So are a worker's, since its machine would pass on as much as it was spared. **When all hosts write, they still use 48% to 56% of their links, against a goal of 75%.** The busiest link carries 1.3 to 1.5 times its share.
Placement would have to count what it has lately given each host, and it cannot while tickets are fetched in batches that go partly unused. Repair was not changed.

## The digest: not changed

[It was built later](fewer-passes.md#the-sum), in the form that this section ends with.

Four passes of BLAKE3 are an eighth of a write. GMAC, under a key that only datanodes hold, gained 0.4 to 1.6 core-seconds a GB in an earlier trial. We did not build it, for these reasons.

- **The key could never change.** A block's checksum is in its row for good, and a copy that differs from it is deleted. But `node rewrite --new-secrets` replaces every key that datanodes hold. With a derived key, scrubbing would then call every copy corrupt.
  With a key that is never replaced, one stolen disk would let a user store [copies that differ](bugs/copies-of-a-block-can-differ.md) ever after.
- **The writer uses the hashes too.** It checks the receipts with them, and each part that it reads back.

A form that might work has two halves. An unkeyed hash of the chunks' CRCs would serve scrubbing and repair. A keyed tag would be compared only among the copies that a writer made. Repair would carry the tag over unchecked, so it must never join a writer's
unfinished copy, as it now may. That needs an independent review.
