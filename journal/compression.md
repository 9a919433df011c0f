# Compression: once, at the writer, and mostly by entropy coding

## The problem

The night was bound by bytes written. It synced about 10 GB, three copies of text, to disks that burst at 3 GB/s and
then sustain 400 MB/s; between machines the network gave 150 MB/s. Its other limit is CPU: about 250 core-seconds, for
2.3 GB written and 5.2 GB read. So a codec has to save bytes at a few core-seconds.

## The codec

A throwaway program compressed up to 6 MiB of each input in independent chunks of 32 KiB, with reused contexts. Each
cell is ratio, then MB/s to compress and to decompress: thread CPU time, best of three. **The machine was overloaded**
(load about 95 on 32 cores), and one row's speeds swung twofold between repeats. The ratios are exact.

The first four inputs are the night's (`pactfs bench night --bare --export DIR --scale 0.05`). The last three are Go
source, a package manager's log (0.4 MB) and a build tool's JSON (0.5 MB).

| | lz4 | zstd -1 | zstd 1 | zstd, **step 16** | zstd, no matches |
|---|---|---|---|---|---|
| alignments | 1.33, 313, 1858 | 1.51, 197, 727 | 2.35, 199, 693 | **2.10, 616, 1172** | 2.09, 822, 1251 |
| reads | 1.37, 307, 2659 | 1.53, 219, 685 | 2.58, 282, 1104 | **2.43, 570, 1193** | 2.15, 813, 1322 |
| words | 1.36, 365, 1749 | 1.46, 241, 972 | 2.15, 218, 758 | **1.75, 553, 1153** | 1.70, 848, 1298 |
| digits | 1.02, 739, 2990 | 1.08, 310, 1475 | 2.29, 682, 1455 | **2.29, 820, 1476** | 2.29, 905, 1512 |
| source | 2.75, 466, 1879 | 3.33, 295, 959 | 3.95, 286, 806 | **2.42, 470, 1001** | 1.57, 779, 1194 |
| log | 5.75, 1068, 2094 | 8.33, 540, 1357 | 9.45, 518, 1206 | **6.22, 513, 1133** | 1.62, 901, 1628 |
| JSON | 2.82, 691, 2155 | 3.08, 304, 983 | 4.41, 404, 1066 | **3.00, 353, 750** | 1.51, 898, 1541 |

- The usual fast choices, lz4 and zstd's negative levels, were the worst here. They find matches and skip entropy
  coding, and sequences have few matches worth their cost: both compressed slower *and* worse than Huffman alone.
- *Step 16* is level 1 told to look for a match of 7 bytes or more at about every 16th byte, with Huffman coding kept
  on. Steps 4 and 64 fell between their neighbours in the table.
- Finding no matches at all is the fastest on the night, by about 1.5 core-seconds in all (reasoned from the table). But
  the log's ratio falls from 6.2 to 1.6, and nothing here should suit only the benchmark.
- Level 1 would save a further tenth of the night's bytes, for about 8 core-seconds more (reasoned likewise).

**Chunks are 32 KiB.** On alignments at step 16, chunks of 4, 16, 32 and 64 KiB gave 2.05, 2.09, 2.10 and 2.11, and
decompressed at 530, 1163, 1172 and 1222 MB/s. Chunks of 64 KiB gain about 13% on the log and the JSON, and double what
a small read costs, which at 32 KiB is about 30 µs. The price: a sum covered 8 KiB before, so the least that a read
fetches, and that one rotten bit spoils, is four times as much, even where nothing is compressed.

**Noise is not tried.** zstd gave up on random chunks at only 1.6 GB/s, and would have copied them. Instead 512 bytes
of each chunk are sampled for equal pairs. A part in which no chunk looks skewed is sent from the caller's own buffer.
This misses data that repeats itself and yet uses all byte values evenly. Blocks that fit one page are left alone.

## The layout

Sums cover the stored bytes, and all offsets and sizes outside a datanode's disk stay as the user wrote them, so the
namespace did not change. These were reasoned, not measured:

- **Each 1 MiB part of a copy has its own table of lengths and sums, and a fixed place.** Laying parts end to end would
  need their stored sizes before the first is written, which neither repair nor compaction knows. So a large
  compressed block is a sparse stretch of its segment, and room is promised for its worst case until it is whole.
- **Repair copies chunks as they are stored.** Compaction compresses anew, whatever the first writer chose. Its two
  copies must agree, so datanodes whose builds of zstd differ may fail to compact together.
- **A writer that must store a lost copy again compresses again**, and compares the checksum with its receipts. If they
  ever differed, the transaction would fail rather than leave copies that disagree.
- **Datanodes report the uncompressed size of what they hold**, beside the space that it takes. Without that, half a
  disk of orphans would pass `--await-reclaim`, and a rebalance would move too little in each round.
- **A datanode reads each frame's headers, and does not decompress it.** At first it did neither, so any chunk that was
  too short passed for a compressed one and earned a receipt; the test's case for that was dropped, which was a mistake.
  Now a short chunk must be one whole frame that declares the chunk's length, and the case is back. A writer that
  forges a frame's inside still gets a receipt, and that range of a file which it may write then reads as an error.
  Decompressing all three copies would close that, for about 6 core-seconds a night.
- Work on more than 64 KiB leaves the threads that carry small calls: at most 16 threads a client, and 8 a block.

## Measured on the whole system

Alternating runs, seeds 1 to 3, with and without `PACTFS_COMPRESSION=off`, of a build from just before `309824f` was
merged. Maps' runs were kept on the workers by then, and those are not compressed. Figures are for all processes, from
making the input to checking the output. Load was about 110 on 32 cores, so **the times and rates show nothing** but
that neither side is far off.

| | | off | on |
|---|---|---|---|
| `bench night --scale 0.1` | MB written to disk | 2882, 2914, 2932 | **1808, 1757, 1733** |
| | user + system CPU, s | 44.0, 34.1, 42.7 | 43.4, 40.8, 41.7 |
| | `seconds` | 4.3, 3.8, 4.8 | 6.1, 5.0, 4.4 |
| `bench stream --scale 0.25` (noise) | user + system CPU, s | 22.7, 23.4, 24.0 | 21.8, 24.4, 24.0 |
| | `write_mb_s` | 488, 503, 507 | 536, 645, 529 |

In a profile of that night zstd took 1.4 core-seconds, 0.9 of them in the benchmark's own process, which writes the
input and checks the output. We had expected to find needless copies on this path too. But `memmove` was 0.18 of the
datanodes' 7.1 core-seconds and 0.15 of the workers' 4.9, so we removed none.

On a quiet machine compression then won clearly: troubled nights of 12.7, 12.0 and 11.6 s, against 18.4, 17.2 and 20.0 s
without ([the-night.md](the-night.md)). It is on by default.
