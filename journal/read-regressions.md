# Two reads that 0.8.0 had made slower

[On a quiet machine](runs/release-0.8.0.md#yardsticks), one large file took 0.40 s through the mount, against 0.27 in 0.7.0. Four `cat`s over TLS gave 3.2 GB/s, against 4.1. The first is mended. The second is the price of direct writes, and stays.
On a quiet machine afterwards, the mount's read [still took 1.14 times as long](runs/release-0.8.0.md) as 0.7.0's.

**Every figure below is from a shared machine with a load of 50 to 190, on Linux 7.3.** The cluster and its readers ran at real-time priority, since times meant nothing otherwise. Variants ran alternately, as switches in one trial build of the profile `quick`, which was not kept.
Data was on tmpfs unless said otherwise. Compare figures only within a table. The quiet series has not been repeated.

## The mount: eight times the requests

Root's mount used to widen the kernel's read-ahead to 1 MiB. That [went on purpose](mount.md), in b5f524e4, because each page fault then fetched as much. So a stream now comes in requests of 128 KiB, as it always did on other users' mounts.
The thread that receives requests handed every read of over 64 KiB to another. The kernel has only about two under way, so the reader waited for those wake-ups.

**At first it would not show.** With `dd bs=1M`, as in the yardstick, both versions got 256 reads here and took as long. This kernel passes a long `read` on whole. The quiet machine's 6.18 should cut it to the read-ahead, though we did not count there. `dd bs=128k` shows the same ratio of times here.

| 256 MiB by `dd bs=128k`, nine runs | median s | range | requests | times that the mount's threads were run | times that `dd` slept | the mount's core-seconds |
|---|---|---|---|---|---|---|
| 0.7.0 | 0.182 | 0.149 to 0.236 | 264 | 1,920 | 19 | 0.29 |
| before | 0.254 | 0.244 to 0.275 | 2,054 | 6,494 | 927 | 0.44 |
| the receiver answers reads of up to 256 KiB | 0.174 | 0.139 to 0.213 | 2,054 | 1,583 | 53 | 0.30 |
| **the same, only while no other request waits: kept** | 0.183 | 0.148 to 0.195 | 2,054 | 1,555 | 91 | 0.31 |

The simpler rule makes one thread copy for all readers:

| medians of five | before | always | **only while no other waits** |
|---|---|---|---|
| eight `dd`s of 96 MiB at once, s | 0.139 | 0.311 | 0.135 |
| a `stat` beside them, ms | 0.97 | 2.08 | 0.87 |
| one `cat` of 256 MiB, s | 0.202 | 0.183 | 0.182 |
| a `stat` beside it, ms | 0.97 | 0.95 | 0.99 |

A request that arrives just after such a read has begun waits for one copy of at most 256 KiB. What a read answers has not changed. A test counts the reads that the receiver answers.

## `cat` over TLS: one connection for each run

A new run of 8 MiB is [cached by one holder](fewer-passes.md#direct-writes), so readers ask that one for all of it. 0.7.0 dealt each run over three. A connection is encrypted by one thread and decrypted by one, and a stream waits for its oldest run.
Among 64 receives in a row, one `cat` had 3.1 connections at work in 0.7.0, and has 2.2.

`UNCACHED_WORTH` says how strongly that holder is preferred. These are four `cat`s of 256 MiB over TLS, in GB/s, with medians of seven runs on tmpfs and of five on ext4.
Before each run on ext4, the page cache was put back as the `put` had left it.

| | on tmpfs | MiB that a `cat` held | new files on ext4 | MiB read from that disk, of 1,024 |
|---|---|---|---|---|
| 0.7.0 | 9.5 (8.8 to 11.0) | 55 | | |
| **16: kept** | 6.2 (5.2 to 7.0) | 51 | 6.2 (6.0 to 7.4) | 0 |
| 4 | 9.7 (7.2 to 10.2) | 48 | 3.1 (2.5 to 4.2) | 461 |
| 0 | 10.0 (7.8 to 10.4) | 48 | 2.1 (1.8 to 2.4) | 721 |
| 16, and 24 MiB of read-ahead, not 16 | 5.9 (4.8 to 6.9) | 63 | | |
| 16, and 32 MiB | 6.3 (5.4 to 7.4) | 74 | | |

So the preference is the whole cause. But a weaker one wins only where all three copies are in memory, and halves the speed on a disk, where real data is.
**A wrong guess:** that more read-ahead would bring more holders into play. It gained nothing, and we did not find out why.

What stands in the way is the speed of one connection. Each stream still had about 1.5 GB/s here and 0.8 on the quiet machine, so the loss can show only on a link that gives one stream more than that. For faster links we would try a second connection to the caching holder. That changes how stalls and backlogs are judged, which was too much for this release.
