# Keeping the blocks to which small reads return

## The problem

Patch tasks take over a third of the night's slot time. Each of their 32 reads goes to the coordinator and then to a datanode, for a chunk of 32 KiB that is
decrypted, checked and decompressed. On four workers each block of a patched file is read some 32 times by each.

## The options

Handing a task its file's block map would save the first trip. We had called that the next step, but the arithmetic is against it (reasoned): the largest job's file ends with some
30,000 extents, to save 32 questions. Only the changes since a worker last asked would be small enough, and nothing indexes those. [Side reads](side-reads.md) later moved the question to other members instead.

Keeping blocks saves the second trip, and cannot be wrong: a block never changes, and each read still asks which blocks it may see. The danger is fetching a MiB for every 8 KiB
wanted. So a MiB was fetched only at its fourth small read, by when those have cost about as much. The worst pattern, four reads of each MiB and no more, fetches nine times
the bytes that it did. A worker kept 32 MiB for each slot, any other client 64 MiB, and both gave it all back after a few idle seconds.

## What it gave

Less than we expected. In a night, 87% of the patch tasks' reads were served from memory. But with the courier in both, alternately:

| | without | with |
|---|---|---|
| troubled nights on an idle machine, s | 9.44, 10.06, 10.08 | 10.70, 9.54, 9.85 |
| a patch task in those, ms | 136, 150, 150 | 151, 132, 137 |
| nights of patch jobs alone, at load 80, s | 5.3, 5.6, 5.5 | 4.1, 6.0, 5.0 |
| all processes' CPU in those, core-seconds | 57.6, 59.1, 56.7 | 53.5, 58.3, 53.6 |

So it saved about 3 core-seconds a night, and **the night's seconds showed no clear gain**. We kept it at first, reasoning that on many machines a worker seldom reads a block four times,
so that it would do nothing there.

That overlooked the sizes in between. On 32 machines a worker reads each MiB just a few times, which is the worst pattern, and a patch task there took 341 ms where it had taken 200. Those were
other machines, with a lossier network, so the cache is only the suspect. But a gain that we could hardly measure was not worth that doubt, or 256 MiB. **It was removed.** It came in 9f4b324, and 2ef25bf
is the last commit that has it. Without it a patch task on 32 machines still took about 300 ms, so [the suspicion is unsupported](scale.md#back-on-many-machines).

We had guessed that the datanode was half of a read's wait. Timed on the busy machine, with the cache, a read waits 3.1 ms for the coordinator on average and 0.5 ms for its bytes. What is left is
[waiting for a core](waiting-for-a-core.md).

A later [cache of files](hot-files.md) saves both trips, and was kept.
