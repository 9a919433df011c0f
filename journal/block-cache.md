# Keeping the blocks to which small reads return

## The problem

Patch tasks take over a third of the night's slot time. Each of their 32 reads goes to the coordinator and then to a datanode, for a chunk of 32 KiB that is
decrypted, checked and decompressed. On four workers each block of a patched file is read some 32 times by each.

## The options

Handing a task its file's block map would save the first trip. We had called that the next step, but the arithmetic is against it (reasoned): the largest job's file ends with some
30,000 extents, to save 32 questions. Only the changes since a worker last asked would be small enough, and nothing indexes those.

Keeping blocks saves the second trip, and cannot be wrong: a block never changes, and each read still asks which blocks it may see. The danger is fetching a MiB for every 8 KiB
wanted. So a [MiB is fetched](../crates/client/src/cache.rs) only at its fourth small read, by when those have cost about as much. The worst pattern, four reads of each MiB and no more, fetches nine times
the bytes that it did. A worker keeps 32 MiB for each slot, any other client 64 MiB, and both give it all back after a few idle seconds.

## What it gave

Less than we expected. In a night, 87% of the patch tasks' reads were served from memory. But with the courier in both, alternately:

| | without | with: **kept** |
|---|---|---|
| troubled nights on an idle machine, s | 9.44, 10.06, 10.08 | 10.70, 9.54, 9.85 |
| a patch task in those, ms | 136, 150, 150 | 151, 132, 137 |
| nights of patch jobs alone, at load 80, s | 5.3, 5.6, 5.5 | 4.1, 6.0, 5.0 |
| all processes' CPU in those, core-seconds | 57.6, 59.1, 56.7 | 53.5, 58.3, 53.6 |

So it saves about 3 core-seconds a night, and **the night's seconds show no clear gain**. We kept it for the CPU and for the datanodes' sake, knowing that the case is weak. On hundreds of
workers one seldom reads a block four times, and it should do nothing.

We had guessed that the datanode was half of a read's wait. Timed on the busy machine, with the cache, a read waits 3.1 ms for the coordinator on average and 0.5 ms for its bytes. What is left is
[waiting for a core](waiting-for-a-core.md).
