# The database: redb under a layer of our own

## The problem

A name-replica holds 100 million files, about a billion rows, behind a bounded cache. Rows have versions. A restart must
not cost in proportion to the namespace, rot must never be served, and a full disk must lose nothing. Many of our rows
are queues (superseded versions, trash, doomed copies), so a scan from the head must not walk over what was removed.

## Two engines, measured

Both build with cargo alone. **redb** 5.0.1 is a copy-on-write B-tree. **lsm-tree** 3.1.10 is the merge tree under fjall;
we used it without fjall's journal, since our log is the write-ahead log, with LZ4, pinned filters and two compaction
threads. LMDB and RocksDB were not measured. Commit `09a23fd` is the last with both engines.

`crates/meta/store/examples/measure.rs` goes through the whole store: 10.5 rows a file, 1,000 sessions writing at once, 500
datanodes, a flush at 64 MiB, 512 MiB of engine cache, 8 reading threads for 3 s a figure. All of the data fitted in the
kernel's cache, so **reads from a cold disk are not measured**. Each figure is from one run on a 32-core virtual machine
busy with compilers (load 10 to 75). Trust factors of two or more, and nothing finer.

| | redb, 1M files | lsm-tree, 1M | redb, 10M | lsm-tree, 10M |
|---|---|---|---|---|
| files loaded a second | 23,200 | 39,800 | 14,800 | 19,600 |
| disk a file | 1,283 B | 534 B | 878 B | 419 B |
| loader's peak memory | 1.3 GB | 1.1 GB | 1.4 GB | 1.6 GB |
| open, empty | 8 ms | 8 ms | 21 ms | 8 ms |
| reopen after kill -9 | 15 ms | 136 ms | 7 ms | 237 ms |
| gets a second, 10,000 hot files (our own cache) | 14M | 18M | | |
| gets a second, uneven (chance 1/rank) | 1.9M | 2.5M | 0.36M* | 1.0M |
| gets a second, uniform | 0.63M | 1.2M | 0.17M* | 0.35M |
| gets a second, absent | 0.64M | 1.8M | 0.26M* | 1.2M |
| scans of one file's extents a second | 830,000 | 142,000 | 331,000* | 114,000 |
| rows listed a second | 5.7M | 4.4M | 5.8M* | 3.5M |
| **head of a queue, median** | **57 µs** | **265 ms** | **53 µs*** | **322 ms** |
| digest of every row | 5.2 s | 6.5 s | | |

\* Taken when the machine was far busier than for the column beside it. The two runs at 1M went side by side. Those at 10M
were made before values were kept inline.

The queue had a million rows pass through it, 50,000 to a flush. Of 300 single flipped bits in a small store, neither
served a wrong row: redb with our checksums detected 287, lsm-tree 253, and the rest were harmless. Exporting a million
files and importing them into redb took 9.7 s, and left 472 B a file.

## Why redb

lsm-tree is better at most of the table: it loads faster, takes half the disk, and its filters answer cold and absent
reads sooner. We chose redb for its worst case. An LSM keeps a tombstone for each removed row until compaction carries it
to the last level, so a look at the head of a queue took 5,000 times as long. Short scans, which every read of a file
makes, were 3 to 6 times slower as well. Single-delete tombstones or a cursor kept by every caller might cure the queues;
we tried neither.

From its source, not measured: lsm-tree holds the lock that readers take while it syncs its manifest, so reads would
wait for a flush, and it does not verify that manifest's checksum when it opens.

The price was about 90 GB for 100 million files (extrapolated; rows have [since been packed](bytes-a-file.md), to a quarter of that), and a load rate that falls with size. The copy index is
the likely cause: its rows scatter over datanodes, and each dirties a page.

## What redb lacks, and we added

- **It does not verify checksums as it reads** (its issue 1334). `checked_file.rs` keeps one for each page. With that
  check taken out, our test of flipped bits fails. A write that the disk drops together with its checksum went unseen, [until we checked parents too](bugs/lost-page-write-reads-as-zeros.md).
- **One failed write fails every later read** until it is reopened. `patient_file.rs` holds a full disk's refused writes
  in memory, in order, so that the replica goes on answering and only `flush` fails.
- **After a crash it walks the whole file**, unless each commit uses quick repair. Ours do.

Damage found while running marks the file in place, which needs no free space, and stops the process. The next start is
empty and catches up. A checkpoint is imported into a second file and renamed into place, so it needs room for both.

## The layer above

These were reasoned, not measured against an alternative:

- `apply` reads nothing. Superseding a version needs the old one, and fetching it would put the disk on the commit path. So a
  layer records what is to become of whatever lies below, and the flush does the reading.
- A version has a start and an end, and there are no tombstones. Current versions have their own table, so a snapshot newer
  than the last flush never meets an old version. An older snapshot's scan does step over removed rows not yet forgotten.
- The row cache belongs to one flush and is thrown away with it, so there is no invalidation to get wrong.

Our wrong guess was that `apply`, being only memory, would be fast as first written. It made 0.4M mutations a second, and the
profile showed cache misses. mimalloc and sorted insertion gave 0.58M. Putting keys in order only when a scan asks for their
kind gave 1.1M to 1.7M; the first scan of a kind now pays for the keys that came since the last. Keeping values inline was
meant to speed up the flush, and the gain, 27,100 to 28,400 files a second, is within the noise.

**The flush is the limit on sustained writes**: one thread, 150,000 to 300,000 rows a second, with no single hot spot left.
It has [since been shared among threads](disk-waits.md#a-faster-flush).

## Testing

Random batches run against two plain maps on both engines, with flushes, losses of power, full disks and imports at
random moments; 2,000 cases of each passed once, and 256 run every time. Other tests cut the power before every sync of
a flush, an import, a wipe, a first open and a close. We planted six mistakes and the tests caught five: a `Forget` that
takes the current version, no page checksum, no header checksum, no quick repair, and a sync dropped from the backlog.
The sixth, another terminator for escaped keys, appears to change nothing at the small positions that the tests reach.
