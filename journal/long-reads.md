# Long reads, when disks or links are the limit

A reader dealt a block over all three copies in pieces of 1 MiB, and asked a second copy for whatever was 250 ms late. That suits cached bytes on fast links.
But each datanode's kernel read ahead into the pieces that the others served, so a cold file left the disks twice. And a reader whose own link was full took that for slow datanodes.

The yardsticks are `cold-reads` and `links`, in `verify/yardsticks`. All disks here were flash: **no hard disk was measured**, and nor were the requests that reach the device.
Figures marked *quiet* are from an idle 32-core machine. The others are single runs of a development build on a busy one, where only counts of bytes are exact.

## Runs from one copy

1. The client ranks the copies once for each *run* of 8 MiB, and keeps to that ranking.
2. The datanode turns the kernel's read-ahead off for segments of large blocks. That is 8 MiB on our machine, so it would read the next run, which another copy serves.
3. The client says when it expects to want the rest of a run: after more than 2 MiB in a row, or when it comes from the run before. The datanode then has its disk read that in one sweep. So a block's first run takes two or three reads.

| bytes from the disks over bytes asked for | `cat` | stdin | `data` | mount | 4 KiB at random | 160 KiB at random |
|---|---|---|---|---|---|---|
| before, quiet, medians of three | 2.15 | 2.05 | 2.06 | 1.96 | 11.6 | 1.32 |
| after | 1.00 | 1.00 | 1.01 | 1.01 | 9.9 | 1.22 |

The three were not measured apart. By reasoning, the second saves the bytes, and the others keep it from costing a seek for each MiB.
Blocks of 2 MiB or less have no runs. Clients and datanodes of 0.2.0 know none either.

**The first version used runs always, and slowed a lone stream.** A repeated `cat` of 512 MiB took 527 and 542 ms, against 316 to 327 (quiet). Fewer connections were at work, and some repeats may have met a copy that was still cold.
Datanodes now say whether a read used the disk, and a client keeps to runs only for 30 s after one has. tmpfs refuses `RWF_NOWAIT`, so it is now read as the cache that it is. Any other filesystem that refuses the flag always counts as cold.

**A lone stream on loopback may still be about 15% slower.** In eleven alternate reads of 256 MiB on an overloaded machine, the median went from 518 ms (399 to 763) to 603 (507 to 674) when cached, and from 522 to 596 when cold.
The two builds differed by other changes too. Cached reads choose their copies as before, so we know of no cause for that half. It needs a quiet machine.

**Which copy** is decided by each datanode's backlog: the bytes that await its disk or its link. The client asks all three, and waits 25 ms for them, or up to 200 ms on slow links.
With all reading, that brought the busiest link from 1.4 and 1.7 times its share to 1.3, and **gained no time that we could measure**. It is kept since it passes over a paused datanode before 8 MiB have been asked of it.

## A full link of one's own

A late read is no longer asked of a second copy while reads from other datanodes are about as slow, and bytes still arrive at half of the best recent rate.
A datanode that has sent nothing for a second is never excused, nor is any while the others answer within 200 ms or have nothing left to send.
So on a link that stays full, a paused datanode can now hold a read for 1 s, not 0.3.
Since 0.4.0 a reader on a slow link probes on a second connection too, and excuses no datanode that answers neither probe. A lone reader at 200 Mbit/s still had 95% of its link.

| share of the link, and what it carried over what it need | before, quiet | after, cached | after, cold |
|---|---|---|---|
| a lone reader, 200 Mbit/s | 57 to 73% (1.3 to 1.7) | 90% (1.1) | 95% (1.0) |
| a lone reader, 50 Mbit/s | 72 to 73% (1.4) | 94% (1.0) | 98% (1.0) |
| 24 hosts read files of their own, 200 Mbit/s | 49, 53, 60% | 64% (1.3) | |

By itself, in the first version at 50 Mbit/s, this rule took a lone reader from 51 and 58% to 86 and 83%.

**All reading at once misses its aim of 75%.** The first version, which stands for cold files, gave 50 to 55%. Hardly anything now crosses twice, but the busiest sender sets the pace, and a task's read-ahead is only a quarter of what it has read.
Letting that grow to twice what has been read gave 53 to 67%. It was not kept: the gain is within the noise, and a query that reads a few MiB would fetch up to three times as much.

## What a bad datanode costs

`cat` of 64 MiB from three datanodes, on links of 1,000 Mbit/s. One datanode is harmed before the read or after 16 MiB. Cells give the worst seconds of six reads, or of three when it is dead. That is too few for a 99th percentile.

| | well | paused | dead | link at a hundredth | at a tenth | at a quarter |
|---|---|---|---|---|---|---|
| before, cold | 0.71 | 0.95 | 0.58 | 0.98 | 1.21 | 0.65 |
| after, cached | 0.63 | 0.88 | 0.57 | 0.99 | 1.21 | 0.64 |
| after, cold | 0.66 | 0.98 | 0.60 | 0.98 | 0.83 | **0.77** |
| runs alone, without the two rules below | | 1.07 | 0.63 | 0.98 | 1.81 | 1.02 |

A slow datanode with a whole run to send keeps answering, so it never looked stalled. Now its run moves after 250 ms if another is five times as fast, and it is ranked lower for 5 s if another is 2.5 times as fast.
One that is only a few times slower still delays the first run that it is given. That is the price of runs.

## One reference for all: not built

When 48 hosts read one cold file, they get 12 to 15% of their links, before and after. A block's three holders send it 45 times, and the readers keep in step, so few other links send at all. These designs are reasoned:

| design | verdict |
|---|---|
| Hot blocks gain copies. | The crowd has passed a block before the coordinator could hear of it. For 60% of the links, over half of all hosts would need a copy. |
| Each piece is cached by a datanode that a hash names. | Readers in step use only as many senders as they have pieces under way. That is few at the start, and few of 500 ever. |
| Workers pass ranges on. | They would need the key of the tickets, and run users' programs. |
| **Each host's datanode passes a run on to the next, in a chain.** | Every link carries each byte once each way. With pieces of 256 KiB, a chain of 16 adds about 0.2 s to 2.7 s. |

In the last, a holder that sees many readers of one run answers with a signed referral, which names the block, its checksum and the holder. The reader shows that and its ticket to a datanode of its own machine.
That asks the holder who came before it, pulls the run from there into a bounded cache, and gives the reader only its ticket's ranges. The cache is keyed by the checksum, and only datanodes name addresses, so no user can plant bytes or direct a call.

What it still needs is a way round a paused datanode in mid-chain. That must be as quick as today's 0.3 s, and yet not take a long chain for a stall, or everybody returns to the holders.
[A later entry](crowds.md) builds a swarm in its place.
