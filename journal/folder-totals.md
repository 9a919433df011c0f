# Folders' totals, long listings, and what still walks

**The problem.** A project could not be given a quota, `du` always walked, and clients held whole listings in memory.

## Where totals are kept

A mount writes by handle, with no path, and a file that was never moved has no row that leads to its folder. So totals need a further row for each file, and a write for each folder above each change.

| option | verdict |
|---|---|
| totals for every folder | Not built. Every file would take a further row, every commit would pay what is measured below, and an upgrade would rewrite the namespace. |
| a project's id in each inode, as XFS has | Not built. A tree could not be renamed into a project, which is how a job publishes. |
| totals that follow later, as Ceph's do | Not built. Neither the quota nor `du` would be exact. |
| totals at and below folders with a quota | Built. A cluster with no such quota looks up and stores nothing more. |

The sequencer keeps them against the newest rows, so they cause no conflicts. They keep history, so `du --at` can read them. One cursor for each folder says which of its names are counted. That one rule covers a new quota on an old tree,
an upgraded cluster, a tree that is moved in, and a failover during any of those.

- **Hard links count once for each name.** Counting a file once in every tree that holds it would make the move of a folder depend on all the links below it. `du` counts it once, so the totals also count such names, and `du` walks unless there are none.
- **Rights.** `du` fails at a folder that its user cannot list. The summary of who may remove a tree already names users who can list all of it, and only they get the totals. A tree that others may only read is walked for them.
- **A large tree that is moved in is judged by its first 16,384 names.** Counting more would stall all commits, and refusing it would stop large jobs from publishing.
  That was at first unbounded: a tree whose first names were empty showed no growth in bytes, and so entered even a folder that was over its quota. A full folder now takes no tree that is left uncounted.
- **Nothing is ever uncounted.** That would take a second cursor, which could meet the first.

`recount` checks every total after every batch of the namespace's tests. One random test sets quotas, fails over and compares `du` with a walk at old snapshots. The simulator sets no quotas.

## What it costs

A commit below a quota reads and writes one row for each folder between it and the quota, and one for each file that it names. The figures here are from a development build, with three namenodes on one busy machine.

| | with no quota above | below a quota |
|---|---|---|
| 50,000 creates through `batch`, four folders deep, alternately | 1.20, 1.29 and 1.45 s | 1.45, 1.44 and 1.47 s |
| `du` of a million files | 9.5 s and 29 MiB | 0.01 s |

Counting that million in the background took 10 s. **Not measured:** renames, the night, the bytes of the further rows, and creates against the program as it was before.

## Long listings

We chose to fetch a listing whole and spool it, rather than fetch pages as they are read. A pager or an idle `readdir` then holds no snapshot, a failed `ls` still prints nothing, and `ls -R` still lists 32 folders at once.
The first 100,000 entries stay in memory, and `ls` merges sorted runs.

These are peaks of resident memory for a folder of a million files, from one run each. The old and the new program gave the same output.

| MiB | before | after |
|---|---|---|
| `ls` | 366 | 36 |
| `ls -l`, `ls -lR`, `ls --json` | 788, 748, 827 | 69, 71, 71 |
| `list` in `batch` | 361 | 85 |
| a mount, and one with `--max-age` | 375, 856 | 142, 166 |
| `get -r`, of only 150,000 files | 96 | 67 |

`rm -r` is one operation, and a job's glob keeps only its matches, so neither changed. `ls -R` and `get -r` still hold a path for each folder, and `batch` its reply, which is one line. Python has `iterdir`.
`import`, `export` and `cp -r --at` sort both listings in the same way, and compare and mend 4,096 names at a time.
For a folder of a million empty files, `import` peaked at 108 MiB and `export` at 66, in one run of a development build. `cp -r --at` was stopped unfinished after 110 s, at 53 MiB.
**Not done:** fsspec's `ls`, `walk` and `find` return whole lists, as its interface demands, and its `glob`, `du` and recursive copies build on those.

## What walks

We read the background work of the namenode, and searched the scheduler, the worker and the monitor for listings. None walks the namespace. These walk something else that grows:

| what | when | now |
|---|---|---|
| pruning reads the record of every job's name | every 10 minutes | once after a takeover, when kept work is due, and otherwise each thirtieth of the history, which is a day |
| the dashboard lists all ended jobs | while somebody looks, for a tenth of the time at most | unchanged |
| `why` reads every job's record, and resuming dependents those of one user | on demand | unchanged |
| pruning sweeps the superseded versions, a page at a time | after a takeover, and when a snapshot goes | unchanged; they are what snapshots keep |
| tombstones are swept, a page at a time | when a snapshot goes | unchanged; likewise |
| old outcomes are swept, a page at a time | 360 times in their retention | unchanged |
