# Python reads ahead

**The problem.** Python's buffer asked for one MiB at a time. Each was located at the coordinator and then fetched, while the program waited.

**The change.** A file that has a snapshot of its own keeps one `Reader` once it has been read in order for 4 MiB. A seek drops that. Files in a caller's transaction do not read ahead,
since all that is fetched there counts as read, and could make it conflict.

One process read 512 MiB twice in calls of 64 KiB, in four alternate runs with the threshold on and off. The programs were built in the profile dev, and the machine had a load of 90.

| | MB/s | Python's core-seconds a GB | the nodes' | in all |
|---|---|---|---|---|
| a MiB at a time | 377 to 422 | 0.99 to 1.10 | 1.31 to 1.38 | 2.33 to 2.47 |
| reading ahead | 834 to 1,082 | 1.16 to 1.20 | 0.99 to 1.07 | 2.15 to 2.27 |

It is over twice as fast, but only 7% cheaper, where the aim is 35%. Python's own share rose. Each byte is copied three times there: into a `bytes`, into Python's buffer, and out of it.
The first copy could go with the buffer protocol, which the stable ABI has only from Python 3.11. The rest of the aim needs pooled buffers and spans, which are not built.
