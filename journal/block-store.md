# The block store: a file for each block, or segments

## The problem

A receipt may be signed only after fsync. The storm stores 36,000 copies of 64 KiB, and the night mixes 1 MiB blocks
with small ones, all on one disk with the namenodes' logs. A datanode must also give space back within seconds, restart
with 900,000 copies without reading them, and lose little to a flipped bit.

## The two layouts

Both were built behind one trait, under the same index, queues and checks. Commit `8404cba` has both, and a benchmark
that takes `--files`; `fe0d73a` removes the loser.

- **Files.** Write a draft, fsync it, rename it to a name that holds its metadata, and fsync the folder once for the
  whole group. Four threads and folders for each store. Sixteen, tried once on each mix, were no faster and took up to
  2.6 times the CPU.
- **Segments.** Append copies to a file whose head is a table of 1,024 slots, and fsync once for the group. Deleting
  empties the slot and punches a hole. Three threads for each store: one for blocks up to 256 KiB, two for the rest.

## Measured

`cargo run --release -p pactfs-datanode --example store_bench -- --folder DIR MIX`: 8 stores in one process, on one
virtual disk (ext4 with no journal, mounted with `discard`), 3 copies of each block, no network. The *neighbour* appends
3 kB and syncs every 2 ms, as a namenode's log does. Three alternating runs; all three rates are given, and medians of
the rest. **The machine was compiling throughout** (load 30 to 70 on 32 cores), and `dd` between the rounds wrote 1.0,
1.1 and 1.5 GB/s. Trust the large ratios only.

| mix | layout | rate | CPU s | write p99 ms | neighbour p50 / p99 ms |
|---|---|---|---|---|---|
| night: 5.3 GB, half the blocks 1 MiB, half 4-200 KiB; reads and deletions meanwhile | segments | **1297, 1246, 1327 MB/s** | **5.6** | 201 | 21 / 110 |
| | files | 1096, 926, 788 MB/s | 15.0 | 218 | **7 / 31** |
| storm: 36,000 copies of 64 KiB from 6,000 writers | segments | **1.8, 2.2, 1.5 s** | **3.0** | **975** | 12 / 55 |
| | files | 8.2, 9.9, 6.8 s | 20.4 | 5153 | **4 / 21** |
| 4 KiB blocks, 64 writers | segments | **48,900, 28,700, 17,600 copies/s** | **2.2** | **36** | 1 / 15 |
| | files | 4,900, 5,500, 3,400 copies/s | 28.4 | 155 | 3 / 16 |
| 64 MiB blocks, 8 writers | segments | 1271, 1614, 967 MB/s | 11.1 | 1843 | **4 / 58** |
| | files | **1345, 1664, 1449 MB/s** | 8.8 | 1552 | 10 / 92 |

Segments stay: 1.4 times the rate on the night's mix for a third of the CPU, 4.5 times on the storm, 6 times at 4 KiB.
Files were ahead at 64 MiB, twice by 3-6% and once by 50%. That is not enough to keep two layouts and two recoveries.

The price is the neighbour's: its fsync takes three times as long when segments saturate the disk, presumably because
they keep the device's queue full where files cannot. Give namenodes a disk of their own where there is one.

With 900,000 copies of 100 bytes, a store opened in 0.8 s and took 85 MiB (one run, page cache warm).

## On the troubled night

That choice rested on the store alone, so files were later brought back against the whole system. Commit `6732837` has both:
`PACTFS_LAYOUT=files pactfs bench night --troubled`. They ran alternately on a quiet 32-core virtual machine, on seeds 201 to 203.

| | files | segments |
|---|---|---|
| **the night, s** | 15.0, 14.3, 15.9 | 14.2, 15.5, 14.6 |
| longest write stall, s | 0.60, 0.61, 0.58 | 0.58, 0.58, 0.61 |
| small jobs' p99, s | 0.71, 0.36, 0.41 | 0.30, 0.32, 0.30 |
| the whole command, s: also loading, checking and removing the cluster | 36, 34, 38 | 24, 26, 26 |
| its CPU, s | 536, 467, 490 | 445, 461, 450 |

**The night cannot tell them apart**: the medians differ by 0.3 s, and each side's runs by 1.3 s or more. We had expected the
store's 1.4 times to show. But by now the night keeps its shuffle on the workers and compresses the rest, and is bound by CPU.
We did not separate which part of the rest of the command took files ten seconds longer. Segments stay, for the CPU and for
the storm and the small writes above.

## Tried on the way

Same machine, same noise, three alternating runs unless it says otherwise.

| change | night mix, MB/s | what else | kept |
|---|---|---|---|
| none: groups of up to 8 MiB, two lanes for large blocks | 1018, 1361, 1813 | neighbour p50 17-25 ms | yes |
| groups of 2 MiB | 919, 1243, 1248 | neighbour 16-19 ms; large writes' p99 2.5 to 4 times worse | no |
| groups of 2 MiB, one large lane | 716, 993, 1205 | neighbour 8-14 ms | no |
| one large lane, `sync_file_range` after each write | 843, 1096, 1150 | faster at 64 MiB in two runs of three | no |
| `O_DIRECT` for 1 MiB writes, through an aligned buffer | 560, 518, 767 | at 64 MiB it took 16 to 52% of the CPU | no |

- **A wrong guess:** we expected `O_DIRECT` to win, by sparing the page cache. It halved the night's rate. Each write
  then waits for the device alone, and readers go to the disk too. A deeper queue might change that; we did not try one.
  It is [now used](cheaper-writes.md) for two of the three copies of large blocks.
- **A mistake:** at first a big block was synced only when whole. The neighbour's p99 was then 318 ms, and 480 to 910 ms
  in the other layouts (one run each). Syncing parts with each group brought it to 60-170 ms in the next three runs.
- **Deleting is not free.** The night's mix ran at 1463, 2321 and 2688 MB/s without its deletions, and at 1348, 1680 and
  2076 with them, while the machine was growing quieter. We did not separate the fsync, the hole and the discard.

Groups were later [measured in time rather than bytes](disk-waits.md), for the neighbour's sake on a slow disk.

## Decisions that were reasoned, not measured

- **One fsync for bytes and slot together.** A crash may then keep a slot and lose its bytes. So a slot gets a one-byte
  mark after the fsync, and recovery reads the bytes of unmarked slots only. The mark is outside the slot's CRC, so a
  torn write of it cannot spoil a copy that has a receipt.
- **A table rather than a log of the index.** A flipped bit costs one slot, and there is nothing to compact or replay.
- **Holes rather than compaction.** Bytes never move, so a reader races only deletion. A segment with one copy left
  wastes its 64 KiB table. Each copy starts on a page, so a 4 KiB block with its sum takes two.
- **Recovery syncs every segment.** A killed process leaves writes that are only in the page cache, and the next one
  would otherwise sign for them.
- **The datanode checks sums on every read**, though the reader does too. It so learns of rot without a further request,
  and without trusting a client.
- **Reads that the page cache can answer stay on the connection's task** (`RWF_NOWAIT`), with no thread hop or zeroing.

## How it is tested

`crates/data/datanode/tests` cuts the power at every step of a run of writes and deletions, losing, shortening and garbling
unsynced writes, and again during recovery; and it flips every bit of four slots. Five planted mistakes were each
caught: no fsync before the receipt, trusting unmarked slots, no fsync at recovery, none before a hole, none of the folder.

The test of a failed fsync, run on two cores, found that waiting writers were told `Busy` a moment before the process
halted. They now hear nothing. The test of a full disk, run there too, found that failing to write a mark halted the
process, though nothing needs the mark.

On a very busy machine, a test once found a page still in use after all copies were deleted. By our reading the mark, then
written after the receipt, had landed on a slot that was emptied already. That harms nothing, but it now comes first.

## Known gaps

Scrubbing reads through the page cache, so it cannot see rot under a page that is still cached. It does not read slots:
a rotten one is noticed at the next restart, when its copy goes missing and is made again. A datanode has one disk.

An empty datanode took 12 MiB and 6 threads. One that had stored and deleted some 400 MB still held 30 to 31 MiB when it
had been idle for 11 seconds (one run of four datanodes); we suspect the allocator, and have not looked.
