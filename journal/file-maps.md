# A patch task's reads need no namenode

## The problem

Patch tasks held 62% of all slots' time at full size, for 31 side reads and 32 reads of datanodes in a row ([the table](full-size-first-changes.md)). The cache of
[hot files](hot-files.md) does not help there, since each worker runs only two such tasks.

With [patch rows](patch-rows.md) a file's base stays still. So a worker can keep the base's layout, and each transaction needs only a bitmap of the patched pages.

## Who may read what

The base still holds the bytes that patches have overwritten, and a reader must not get those.

| option | |
|---|---|
| Give a map only to the owner, or if the file's permissions are older than its first patch | This was the plan. It leaks: the reader may have joined the group since, the folder may have been opened, or the file moved out of a closed one, or given to a new owner. |
| Sign ordinary tickets for the clean ranges | Their size grows with the patches, and they would be signed afresh for each transaction. |
| **Sign the bitmap itself, in stretches of 256 bytes** | Chosen. A read shows one stretch and the proof of one extent, and the datanode blanks every patched page. A reader gets exactly what its snapshot shows, so no rule about permissions is needed. |

A proof names its reign too. After a rollback another base could have the same id.

## Where the map comes from

The prototype asked a member once for each transaction. But a transaction's first read calls the coordinator anyway, so the map now comes in that answer. The layout is left out
if the client has it.

A first read takes a layout of up to 128 extents. A file whose base changes with every commit would otherwise cost each transaction up to 200 KB. The fourth read asks for up
to 2,048. A file of more had no map, until [maps came in windows](a-patch-tasks-wire.md). A read that meets a patched page, or crosses the end of an extent, is a side read as before.

The cache now holds regions of blocks, which never change. That removed the coordinator's invalidation log, `Op::Revalidate`, and the cache's spans of positions.

## What it gained

Both programs have patch rows. They ran in turns on 8 cores of a busy machine, with 2 ms added to each round trip.

| | without maps | with |
|---|---|---|
| calls of a transaction that patches 32 ranges, to the coordinator; to members | 2; 31 | 2; 0 |
| `bench swarm --mix patch --scale 0.04`, tasks a second on 20 slots | 91, 84, 84 | 130, 130, 123 |
| its CPU, all processes, s | 19.0, 20.7, 20.4 | 15.1, 15.0, 15.9 |
| the night at scale 0.125: calls to members for each task | 1.93, 1.93, 1.90 | 0.99, 1.00, 1.00 |
| its patch tasks' share of the slots' time | 33, 31, 30% | 26, 26, 26% |
| its seconds | 3.8, 3.3, 3.9 | 4.1, 3.4, 4.1 |

The second program also has [queries at members](member-reads.md). The first row's 31 is by design, and its 0 is held by a test.

With the bitmap ignored, 31 of the simulator's 80 seeds with patches fail, and so does the datanode's test of what a map shows.

**That night is no quicker.** Its few workers already served most reads from the cache. The gain is for large clusters, where the cache is cold, and it has not been measured there.

The one call to a member that is left locates the task's input. A patch task still reads 32 times from datanodes in a row, since its program asks for each range only after the last.
