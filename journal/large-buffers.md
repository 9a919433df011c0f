# Large buffers, and what writing costs

## The problem

With blocks of 64 MiB, a profile of a sort of 2 GB had a fifth of all CPU in the workers' page faults and `madvise`. A block's buffer and a sort's text grow by doubling, and
the heap copied them and faulted them in again, 4 KiB at a time. Another 6% was the merge missing the cache, since 128 runs had 32 KiB each.

## What we did

In 571013a, an allocation of 8 MiB or more became [a mapping of its own](../crates/app/allocator/src/large.rs), which asks for huge pages and grows by `mremap`.
A merge's buffers now stop growing at 1 MiB in all. That halved its search for newlines in two profiles each, from 1.5 and 1.8 core-seconds to 0.7 and 0.8.

These are from an idle virtual machine with 32 AMD EPYC processors, on a176cd2 with a switch that was never on main.

| | 4ea1618 | from the heap | **own mappings: kept** |
|---|---|---|---|
| `bench sort --block-kib 65536` on tmpfs, alternately, s | 2.67, 2.63, 2.68 | 2.76, 2.81, 2.71 | **2.58, 2.55, 2.49** |
| `bench writes --scale 0.5`, one run: stdout, core-seconds a GB | | 12.3 | **10.9** |
| the same, through a task's mount | | 14.5 | **12.0** |

**The goals of 3 and 4 core-seconds a GB are far off.** The 5.7 and 7.1 that they were set against came from another machine and method, so they cannot be compared with these.
At this scale each task writes just one block, so it pays for its start and reuses nothing.

**It can lose.** On a virtual machine that gives free memory back to its host, the sort's faults rose from 6 core-seconds to 10 or 11, and its total by 4 to 8%. There the first GiB of
huge pages took 1.1 s to touch, and later ones 0.15 s, against 0.7 s for small pages.

## What is left

A profile of 2 GiB written through stdout with three copies, on a busy Intel machine, came to 15 core-seconds. The page cache and fsync took 3.1, sockets 3.0, copies into and out of TLS 2.2, the
cipher 1.3, page faults 1.0 and checksums 0.7. Data that will not compress was [already left alone](compression.md); looking at it took 0.2.

Two changes could matter, and neither was built. `O_DIRECT` for large blocks [lost once](block-store.md), and sends the next job's reads to the disk. Encrypting without rustls's copies would need a record layer of our own.

[A later entry](cheaper-writes.md) uses direct writes for two copies in three, and keeps freed buffers for a moment.
