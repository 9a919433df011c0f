# Patch rows

## The problem

A night's patch task overwrites 32 ranges of a shared file. Each write cut an extent in three and changed a block's reference count, so the commit
changed about 160 rows and took the sequencer 475 µs. Validation was 2% of that. 6,000 transactions of 5,000 scattered writes took 185 s to commit.

## The design

A commit's scattered writes are now [one row](../crates/meta/namespace/src/rows/patches.rs), which readers lay over the file's extents.
[Folding](../crates/meta/namespace/src/sequencer/folding.rs) writes them into the extents later.

| choice | what else we considered | why |
|---|---|---|
| The list of a file's patches is in the row of its size. | A row of its own, as in the prototype | A member reads snapshots that may have been pruned. If that row were missing, the file would seem to have no patches, and the member would give overwritten bytes. A file whose size row is missing has no bytes at all. The price is that a read of the size is validated by a field, and not by the row's version. |
| A patch has one block, and lies among the extent rows. | One row for a whole commit, in a table of its own | Pins, pruning, `fsck`, shedding and the search for lost blocks then treat it as they do an extent. And a page of garbage touches no more blocks than it has rows. |
| The index is [sorted runs](../crates/meta/namespace/src/rows/patch_index.rs) of 2^k patches, which never change. | Buckets of 64 KiB under a lock, and a table of pages in the sequencer, as in the prototype | A bucket grows with every overwrite of a hot byte, and a truncation would enter millions of buckets. Runs serve every snapshot, validation, folding and the bitmap of patched pages with one structure. |
| A commit begins patches at four separate ranges. | At one | A lone write costs a few seeks either way, and a patch must be folded too. |
| Dense patches are gathered straight into blocks. | Write extents, and leave those to compaction | That would only put off writing 30 million rows. |
| Folding has its own pass. | Part of compaction | A round of compaction can take hours, and commits wait for folding at the bound. |
| Emptying a file discards its patches. | A patch of one hole | `put` over a file would not free its space until the fold. |

The cache of extents, the threads that prefetched them, and the queue that ordered heavy commits by file are gone.

## What went wrong

- Validation asked the snapshot about zeros in a hole only if their row was newer than the snapshot. A fold can store zeros beneath a patch that still shows a hole, and
  retire that patch later, so the row can be older. It now always asks, if the range had holes.
- Without the cache of extents, validating 20,000 ranges searched 64 empty eras for each, and took ten times as long as with one era. Validation now makes one pass over the file.
- Large overwrites of a patched file kept everything that they hid for up to a minute. Folding is now urgent once a file's patches are 16 MiB larger than the file.

## Preparing commits

With patches the sequencer's profile had no peak left: building rows was a quarter of it, and lookups and validation most of the rest. So a commit is now
[prepared](../crates/meta/namespace/src/preparation.rs) on the thread that serves it.

| moved off the sequencer | how it stays right |
|---|---|
| Building and encoding the rows of new inodes and blocks | The sequencer runs the same function again if receipts, the format or merged folders differ. A new file's extents have version 0, so they need not know their batch, and nothing stored has changed. |
| Validating against what is decided | The sequencer checks only the writes after that position. |
| Reading the rows that the commit will need | They enter a [small cache](../crates/meta/namespace/src/rows/row_cache.rs) only if the table of recent writes shows them unchanged. |

Three things are still built in the sequencer: a block that an older file uses too, as a patch's is, the extents of a large copy, and the activity of a file with a note.
We did not add a mutation that tells pruning that nothing lies beneath a new row. That look was 8 of the coordinator's 388 µs a task, which is not worth a change to the log.

Preparing a bare create took the serving thread 5.8 µs, and saved the sequencer about 2. So a commit whose snapshot is fresh no longer validates ahead, and folders are not prefetched.
That last change has not been measured.

## Measurements

All ran on a machine of 32 cores with a load of 40 to 100, so times vary by half between runs. The sequencer's figure is its processor time in user mode, sampled by `perf`.
The figure that `bench swarm` prints is time on the clock, and was up to 2.3 times that.

| `bench swarm`, for each task | before | patches | and preparing |
|---|---|---|---|
| the sequencer, µs: two pairs of runs | 106, on another day | 47.6; 74.5 | 28.5; 52.6 |
| on the clock, µs: a run of each, and three pairs | 283 | 138; 71, 100, 74 | 65, 69, 53 |
| bytes in batches | 2,365 | 762 | 750 |

Folding is not in those figures. With `--linger 25`, which takes in folding and then compaction, the sequencer spent 134 µs a task, and the batches had 2,893 bytes. So for sparse
patches the work is put off to an idle moment, and not saved. It could be, if a fold gathered whatever compaction is about to rewrite anyway.

| `verify/writers`, 6,000 transactions of 5,000 writes, with patches alone, one run | before | after |
|---|---|---|
| all commit, s | 185 | 9.2 |
| another user's longest commit meanwhile, s | 1.7 | 0.03 |
| folding them into 480 blocks | | 37 s; 29 core-seconds of namenodes, and 50 of datanodes |
| another user's longest commit during that, s | | 0.11 |

| writes of 64 bytes to a file, which is then cloned; one run each | datanodes' core-seconds before; after | growth of live bytes before; after |
|---|---|---|
| 2,000 in 128 MiB, three clones | 11; 0.5 | 4; 1.0 |
| 20,000 | 47; 0.7 | not recorded; 1.0 |
| 1,000,000 in 256 MiB, one clone | 837; 167 | not recorded; 1.6 |

The last is still unshared, on purpose: its pieces average 134 bytes, so its rows cost more than a second copy does. Left alone it took 7 s to read, and compacted 0.4.
Its clone has extents and no patches, so compaction takes it 2,048 pieces at a time, and each such run reads hundreds of blocks. That is probably most of the 167.

Compaction now takes 32 files at once, and not 4. It then joined 109 short logs a second, against 11.
