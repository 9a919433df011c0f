# The bytes that a file takes

## The problem

A file took 566 bytes of a namenode's disk at 15 million files. The goal was 300, before the formats were fixed, and with no slower commits.

## Where they went

We loaded a million files with `bench namespace` at `90bbd2f`, copied a namenode's database, and asked redb about each table. A file has a block and a half, each with three copies.

| bytes a file | rows | keys and values | redb's lengths | unused in leaves | all pages |
|---|---|---|---|---|---|
| names | 1 | 33 | 9 | 2 | 43 |
| inodes and sizes | 2 | 52 | 17 | 1 | 70 |
| extents | 1.5 | 44 | 13 | 1 | 57 |
| blocks | 1.5 | 92 | 13 | 2 | 107 |
| copies by datanode | 4.5 | 94 | 39 | **110** | 242 |
| all | 10.5 | 315 | 89 | 115 | 519, and 72 in free pages |

So the rows alone were over the goal, and no tuning of redb could have met it. But neighbouring rows are nearly the same: inodes differ in a few bytes of their keys. The
index of copies is written at thousands of places at once, each of which leaves half-empty leaves behind it.

## Options

| option | |
|---|---|
| smaller rows: numbers for users and datanodes, and a small file's extent and block in its inode | It changes every reader of those rows, while new kinds of row were being added. It leaves the 204 bytes that redb adds (reasoned, not built). |
| a merge tree, which compresses its blocks | [Measured earlier](database.md): half of the disk, and 5,000 times as slow at the head of a queue. |
| compress redb's pages beneath it | Pages would differ in size, so we would need an allocator and a map of our own, both safe against crashes (reasoned). |
| compress rows in groups above redb | Chosen. It is below the `Engine` trait, so versions, layers and every kind of row, future ones included, are untouched. |

A group has two levels. A *bundle* (in `53304d3`) is what one read decompresses and one edit compresses again. A *pack* (in `53304d3`) is as many bundles as
fill a page, and is one value to redb. Bundles could have been redb's values themselves, with less code, but redb would then still split its leaves in half.

We converted that same database with three sizes of bundle, in one write:

| bytes of rows in a bundle, at most | 768 | 1,536 | 3,072 |
|---|---|---|---|
| bytes a file | 190 | 196 | 190 |

We had expected larger bundles to win. They compress better, but a bundle of blocks is then a third of a page, and packs cannot be filled: at 1,536 nearly a quarter of the blocks' pages was unused. So we took the smallest.
A read of a random row took 1.1 to 1.4 times as long as before in these trials, on a machine too busy to tell the sizes apart. That is only for reads that miss the layers and the cache of rows.

## The benchmark had flattered it

Its files all had one of two sizes, short names, and checksums that counted up. None of that mattered until rows were compressed. Since `8b57e15` a name is like `sample-9e3779b1_S2_L002_R1_001.fastq.gz`, and sizes and checksums are random.
Loaded through real commits, that took 248 bytes a file in pages that were in use. It met the goal, but 100 million would not have fitted on our test machines. `efa4738` made four more changes, which we did not measure apart:

- Nonces and checksums take four bytes. As varints they took five, and a file has ten.
- A bundle keeps the lengths of all its entries together. Three bytes are too short for LZ4 to match.
- A version's value has no length of its own, and a block's constant fields are side by side.
- When three packs become four, the first is filled. Sharing evenly had left the index of copies 77% full, since a pack that ascending keys have passed is never written again.

| each further file takes | `a74090a` | `efa4738` |
|---|---|---|
| bytes of the database's file | 256, from 5 to 20 million | 212, from 6 to 62 million |

A namenode also has up to 100 MiB of log, and the pages that its last flushes replaced, which were 200 MiB while loading and more under scattered writes. So at 2 million files its whole folder came to 330 bytes a file, against 740 before.
[The run of 100 million](hundred-million.md) has the rest.

**Real files may take more.** These were made 100 to a transaction, by one user, with one time of creation for each 100, on datanodes named like `dn123`. We did not measure files that each have a transaction of their own.

## What it costs

- **Commits.** The sequencer is probably some per cent slower, since a scan of extents that misses the layers must decompress a bundle. Ten nights with each program ran alternately on one machine of 8 cores, whose speed wandered by a third:

  | medians | `8b57e15` | `efa4738` |
  |---|---|---|
  | the night, s | 32.3 | 33.2 |
  | the tasks' own processor time, s, which this change cannot touch | 67.0 | 68.9 |
  | the sequencer, µs a task | 542 | 605 |
  | the same for each second of the tasks' own | 8.0 | 8.4 |

  So the night is unchanged within the noise. In profiles the engine took about 35 µs of the sequencer's threads for each task, against 23 at `90bbd2f`, which was built with more optimisation. A cache of decompressed bundles might win that back; we did not build one.
- **The reserve on a namenode's disk** still charges a transaction by its uncompressed bytes, which errs on the safe side. A test that filled a disk with constant notes never ended, and now writes random ones.

## Testing

Random writes of every density, with keys and values larger than a page among them, run against a plain map, with scans in both directions. Another test bounds the bytes of a row for keys that ascend, descend and scatter.
The older tests of crashes, full disks and flipped bits pass unchanged.
