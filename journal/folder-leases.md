# Leases on folders

**The problem.** Each batch script had a mount of its own, which asked the coordinator about every name. One import of pandas took 3,581 requests, and so did the next on the same worker. On 500 machines none of
1,000 scripts had imported it after 275 s, and 1,000 tasks took 85 s through `data`. The coordinator's machine answers about 20,000 round trips a second.

[The rules](../docs/internals/folder-leases.md) say what was built. This page says why.

## What each change gained

These are TCP segments from one worker to the namenodes, for `import pandas` 3.1 from a tree of 5,783 names. They include about 15 that any script or job costs, and the renewals of sessions and leases meanwhile.
The machine was busy, so only counts are given.

| | through `data` | first script | next script on that worker |
|---|---|---|---|
| 0.7.0 | 1,606 | 3,819 | 3,854 |
| names from the cache; for `data`, small files too | 133 | 1,371 | 1,308 |
| scripts open small files from memory | | 520 | 310 |
| open files are no longer polled, and take one request to open | | 381 | 263 |
| a folder is leased after one quiet second, not three | 148 | 336 | 213 |
| the same, if the script's working folder is not one that has just changed | | 174 | 53 |

In the last row, a script that imports pandas from the local disk makes 37. So the import itself costs about 140 requests, and then about 15.

**What is left is the working folder.** Python stats it for each module that it imports, 230 times here, and the script's log has just been made there. A folder that has changed in the last second is not leased, since each further
change would recall it from every machine. So a script asks for that one stat until a second after the last script has begun. The logs go on growing, so a folder that was busy is listed without stats, and that lease outlasts writes.

Through `data`, 78 requests brought the 486 files that were fetched, and names took 0.4 MB as before. Eight scripts that read one file of 64 MiB took 64 MiB from the datanodes, and had taken 512.
The first name of a huge folder comes in 37 ms, and had taken 354: a listing is now given page by page.

## What it costs

| | no lease out | leases in use |
|---|---|---|
| first commit after the coordinator is killed, s | 0.04, 0.05, 0.04 | 0.84, 0.84, 0.85 |
| after it is paused, s | 0.31, 0.63, 0.61 | 1.17, 1.42, 1.43 |
| a commit's work in the sequencer | one lock that nobody else holds | also one or two hashes and lookups for each row of names or attributes |

`pactfs bench meta` made 22,000 to 40,000 creates a second with no lease out, and 16,000 to 36,000 beside 5,783 leased names, in three alternate runs on a machine with more work than cores. That says nothing but that the
difference is within the noise there. It needs a quiet machine.

### In the night

**The night takes no lease**, since only mounts do. `bench night` reports `lease_calls_per_task`, which is 0, and the tests that count a task's calls fail if a job has made one. So its commits pay the one lock, and its failover waits for no term.

**One busy mount anywhere adds 0.7 s to every writer's stall at a failover, and nothing to queries.** These are small nights on 4 storage nodes, with a round trip of 3 ms to the namenodes and the coordinator killed at 0.9 s.
The busy mount stats and lists a folder every 10 ms, which the night never touches. The runs were alternate, at a load of 110 to 160 on 32 cores.

| beside the night | longest stall, s | commit p99, ms | analysts' p99, ms | the night, s |
|---|---|---|---|---|
| an idle mount | 0.17, 0.27, 0.19 | 131, 214, 154 | 115, 188, 133 | 1.7, 1.8, 1.7 |
| a busy one | 0.94, 0.97, 0.92 | 793, 927, 893 | 104, 99, 64 | 2.1, 2.1, 1.9 |

A centre will nearly always have a busy mount, so the second row is the one that it will see. It keeps the guard of 2 s on stalls. In a night this short it breaks that of 250 ms on commits.

## Decisions

- **The cache is below the mount, in the client.** It answers the same queries that the mount sent before, so the mount's rules about nodes and versions did not change, and the simulator runs it. `--max-age` had kept listings in the
  mount, where they had to know of each of its own changes. That code went. A mount's own commit is recalled like any other.
- **A commit is applied, looked at, and taken back if need be.** The sequencer's undo log has exactly the rows that it wrote, merged parents included. Working them out beforehand from the write set would have repeated that logic.
- **Holders share leases.** 500 machines that list one tree cover its rows once, and only the first needs the sequencer. With a lease for each, 3 million rows would be covered, and each machine's listing would be validated there.
- **Renewals and recalls are separate requests.** With one long poll for both, a term must outlast two polls, since it counts from when a request was sent. At three requests a second that is a term of a second, and a paused
  coordinator's successor would wait until 2.1 s in the worst case that we know. Apart, the term is 750 ms at the same rate.
- **No timer renews.** An idle machine then need not say that it is idle: its term just ends.
- **A recall names a whole folder.** Naming single files would spare a listing when one file changes, but would need a set of holders for each file. A busy file is left out of the next lease instead.
- **Quiet is judged by `ctime`.** It needs no table. A wrong clock only makes leases too few or too many.
- **Fetching ahead is paid for by use.** A fixed 2,000 names ahead would have listed most of this tree for each machine, though an import uses a third of it. A fixed window of neighbours would fetch megabytes for a program
  that reads one small file in each sample's folder.
- **Hard links are leased.** conda's environments consist of them. Removing a tree changes the count of links of files elsewhere, and writes none of their rows. So a lease also covers the folders above a file's other names.

## What was not built

- **Listing at members.** A machine's listings are about 25 requests and 0.4 MB, so 500 machines cost the coordinator 12,000 requests and 200 MB. A member's listing would still have to be validated there. The coordinator [keeps its listings](cold-scripts.md) instead.
- **Memory that outlasts a failover.** It would spare those same 25 requests. Bytes do outlast one, since they are kept by version.
- **Sharing the kernel's pages among scripts.** Twelve scripts that map one index of 50 GB still hold it twelve times. They fetch it once only if they read it within 256 MiB of one another. It was [built later](shared-pages.md).
- **Ending a successor's wait early**, once every holder has called. That needs each holder stored.

## What went wrong

The first version was stale in 8 of the simulator's first 700 seeds, and passed every test on real mounts. A transaction keeps a *trail* of the last path that it followed, and skips those folders, since their rows are in its read
set already. Listing a tree emptied the read set for each folder, and kept the trail. So the leases of folders that were fetched ahead did not cover the way to them, and outlived a move or a `chmod` above. With the trail emptied too, 1,500
seeds passed, with 1.8 million answers from memory.

Two more faults were found before they were released. A listing without stats needs no right to search its folder, so the cache said "no such file" where the answer is "denied": the simulator failed in 12 of 27 seeds. And in `data`, a
link to a readable file passed for such a file, so its node was shared among views, with the target of the first. A test of the site path found that.
