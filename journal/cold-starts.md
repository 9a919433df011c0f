# What a cold program waits for

[On 500 nodes](full-size-slow-machines.md) an import of pandas through `data` took 6.8 s for 0.85 s of CPU, and the storage machines were 47% idle.

**It waits for about 200 things in a row, and on many machines most of those are routes of several hops.** No fixed wait, hot datanode or slow start showed. We cut the chain to about half.

## The account

Temporary lines of tracing timed every request of 20 cold workers, with two tasks each and a round trip of 8 ms. The machine had a load of 130 to 200 on 32 cores, so trust the counts and not the seconds.

| one worker, through `data` | before | after | what each costs |
|---|---|---|---|
| listings, in a row | 33 | 25 | two round trips, since a member confirms its view |
| requests for small files, in a row | 74 | 40 | the same, and then a route |
| opens that waited | 74 | 53 to 55 | the others wait only for bytes that are on their way |
| reads of the two large libraries, in a row | 89 | 20 | a route |
| all requests to namenodes | 145 to 163 | 89 to 95 | |
| small files fetched, of 411 that are opened | 482 | 607 | |
| MB fetched before compression, for 42 that are opened whole or read | 45 | 62 | |
| the job's start; its publication, s | 0.4; 0.4 | the same | |
| the job, in three alternate runs, s | 16.6, 18.6, 10.2 | 14.5, 13.8, 9.0 | |
| 40 batch scripts after it, s | 12.6, 12.6, 9.2 | 9.4, 8.2, 7.9 | |

Two thirds of the bytes came by routes. The busiest holder served 1.5 to 2.8 times the median's plain reads. The scripts of `hard-cases` run while relays still hold the tasks' pieces, so they are not wholly cold.

Twenty machines have short routes. So the simulator replayed the import's recorded calls on 256 machines with leases, the real tree, a mean round trip of 8 ms and 1.65 s of computing. It has no limit on links or CPU. These are the median machine's seconds, one run each.

| | listings and stats | small files | large files | all | MB sent by the median datanode; by the busiest |
|---|---|---|---|---|---|
| without the first three changes below | 0.7 | 3.7 | 1.3 | 7.4 | 28; 35 |
| and regions, and files of other folders | 0.7 | 2.4 | 0.6 | 5.3 | 32; 41 |
| and 512 names at first | 0.7 | 2.1 | 0.6 | **5.0** | 32; 42 |

So the chain of round trips is enough to explain the time at full size, and the routes spread the bytes evenly. [At full size](full-size-0.8.0.md#work-that-fills-the-links) the new program's median import took 4.4 s.

## What changed

| change | by itself |
|---|---|
| **[Regions](../crates/access/client/src/data/folders/regions.rs).** Two separate short reads in one MiB of a large file bring all of it. After that has spared a read, one is enough. | 0.7 s of the replay |
| **Files of the same kind come from nearby folders too**, paid for only by prefetched files that were then used. | 1.3 s |
| **A cache begins with credit for 512 names**, not 64. Only a listed folder can be fetched from. | 0.3 s, and 8 listings |
| **The file that is opened waits for no neighbour.** The others come in groups of 4, 16, 64 and the rest. | Not timed. Before, one slow datanode among 256 files held all of them. |
| **A fetch keeps the coordinator's ticket.** Without a fresh one no member can answer, and only other kinds of read had kept one. | Not timed |
| **A folder of over 1,024 names is cached after some 60 misses.** `git status` made two requests for each of 1,164 files in one. | 1,500 stats take under 200 requests |

Requests for a cache are also hedged after 80 ms, not 20. A sixth of the fetches had been repeated at the coordinator. The rule for large folders came after the runs on real processes.
A relay no longer fetches ahead of a lone read, or each region would have brought three more.

## Other programs

One task on a cold worker, through `data`.

| | waits in a row, before | after | MB before | after |
|---|---|---|---|---|
| a JVM compiles and runs one class: reads of large files | 574 | 87 | 58 | 74 |
| `git status` with a stale index: requests for small files | 309 | 60 | 30 | 30 |
| 60 random modules of the tree: the same | 55 | 55 | 2.5 | 2.5 |
| 25 queries of 160 KiB in a file of 93 MiB | 61 | 54 | 7.4 | 8.1 |

In a model of 30 such sets of queries, regions added 23% to the bytes on average, and nothing in a file of 2 GB. A reader whose regions spare nothing wastes at most 16 MiB, until it has paused for 10 s.

## What failed, and what was not built

- **Regions with 8 MiB of credit** left 49 reads in a row. The first library spent it all, and with no region held nothing could earn more. Our model had taken the libraries one after the other, and the loader does not.
- **Fetching a region for any second read**, even one that continues the first, would fetch a MiB for each query.
- **Listing the siblings of a missed folder** gave 11 to 17 listings and 28 to 47 fetches in a model, for 50 to 90% more names. The coordinator already sends 0.3 MB to each cold machine that runs scripts. For 500 that is 150 MB, or 1.8 s of a storage machine's link.

## What stands in the way

- **Each of the 40 fetches still takes about 50 ms in the replay**: two round trips to locate, and then the route. More than half follow the listing of a new folder. Siblings would remove many, once listings are smaller on the wire.
- **The next script on a worker still asks for its working folder.** A cold one made 97 requests to namenodes, and had made 146. The next made 84, and had made 82; one that imports nothing makes 18.
  66 of those are queries, where the cold one made 14. [An earlier count](cold-scripts.md) had 31 in all. We take the cause to be its own log, which recalls the first script's early lease, so that the folder must be quiet for a whole second.
- **The last machines are slow ones**, by the runs at full size. A job without duplicates waits for them, and they now handle a third more bytes.
- **One file for all has another cause**, since relays fetch a stream ahead. 20 hosts at 150 Mbit/s took 20.5 and 19.4 s before, and 20.9 and 19.1 s after, against a limit of 14.3. At full size its machines were 60% busy with the bytes.
- A mount outside a worker has no regions.
