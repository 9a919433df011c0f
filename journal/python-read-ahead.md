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
The first copy could go with the buffer protocol, which the stable ABI has only from Python 3.11.

## Fewer copies

A piece now stays in Rust's buffer, and is copied once into the buffer that Python passes. The C library's heap still gave each buffer back to the kernel, so most pages took a fault. [A free list](../integrations/python/src/recycling.rs) now keeps up to 16 while any file is read ahead.
It takes no lock, because Python may fork at any moment.

The same reads ran on another machine, with a load of 55 to 90. The extension was in the profile dev. The first row stands in for 0.7.0: it is the code above with the threshold off.

| | core-seconds a GB, in all | over the first |
|---|---|---|
| a MiB at a time | 1.26, at 0.85 GB/s | |
| reading ahead | 1.55 | 1.23 |
| and [datanodes that lend spans](fewer-passes.md), and one copy less | 1.13 | 0.90 |
| **and the free list** | 0.61 (0.51 to 0.76), at 4.8 GB/s | 0.48 |

The aim was 0.65. These reads were from the reader's own machine.
