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
