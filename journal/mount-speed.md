# The everyday mount beside GlusterFS

## The problem

The everyday mount was slower than GlusterFS with three copies at small reads, random access, trees of small files and SQLite. The aim was twice its speed on each,
while every `open`, `stat` and listing still sees each acknowledged commit, `close` still commits, and no promise rests on a clock.
[`compare-mounts`](../verify/peers/README.md#the-mount-beside-glusterfs) runs both and checks their answers. Most of this page is about the mount that [the versioned one](versioned-mount.md) replaced. [That one's figures](#the-versioned-mount) are last, and [those of 0.4.0](runs/quiet-machine.md#the-mount-beside-glusterfs) are apart.

The machine was saturated by other work nearly throughout, so we worked from counts. These are at a fifth of the full size, before (90bbd2f) and after:

| | calls from the kernel | messages sent | batches committed | GlusterFS's messages |
|---|---|---|---|---|
| 2,000 random reads and writes | 2,006 | 5,154, then 806 | 1,018, then 3 | 4,006 |
| `tar x` of 409 entries | 5,195 | 7,357, then 4,156 | 2,053, then 889 | 24,562 |
| `rsync -a` of them | 8,935 | 12,781, then 9,705 | 3,231, then 2,032 | 37,217 |
| `find` in them, by name | 300 | 210, unchanged | 0 | 333 |

GlusterFS sends most messages to three bricks at once, so divide its column by three to compare round trips. The 806 was counted before locations were cached.

## What was removed

**A commit before each read of a file with pending writes.** That is why SQLite had made 27,127 commits without finishing. Small writes through a descriptor that can also read now wait in an
interval map (in `53304d3`), and reads lay it over the file's version. A page that is written twice is also stored once. Only descriptors that
can write are served from it, since only they hear if the writes are lost. Any other reader still has them committed first, and so sees nothing that could be taken back.

**A request to locate each random read.** The mount's read-ahead widened each to 32 KiB, which was too long for the client's [cache](hot-files.md). Stray reads now go to that cache as they are.
After a miss, a reader that returns to a region has [all 32 MiB of it located](../crates/access/client/src/data/locations.rs) at once, as a job's `data` already did.
For 10,000 operations on 256 MiB:

| | messages |
|---|---|
| the client's cache alone, of 64 MiB | 9,221 |
| cached locations alone | 6,097 |
| **both** | 5,348 |
| both, with a cache of 512 MiB | 3,589 |

We left the cache's size alone: the larger one wins only because this file fits in it. The second and fourth rows were switches in a trial build, which was not kept.

**The second request of every change that needs an answer.** `create`, `mkdir` and `chmod` ran their step, and then committed. The commit's answer always carried the step's, but the client threw them away,
because a commit that is repeated after a failover has none. `Files::run_at_once` hands them over, or says that they were lost. The mount then asks what has the name, and takes that for its own
only if its inode was made by that very transaction. Otherwise a program that had made a file with `O_EXCL` could have written into another's. A test loses that answer and replaces the file meanwhile.

**A transaction for each open, and a batch to abort it.** A new file has no bytes to keep, so it gets no transaction until it is read. Others' transactions now end with the session's next renewal, which is sent early after 256 of them.

**A commit for each attribute of a new file.** `tar` writes, and then sets times, owner and mode. While a file that this mount made is still open and has pending writes, its times wait for those writes, and a change of mode commits together with them.
That makes two commits where there were four. It is done only for a new file because a refused `chmod` would take the writes with it, and a file's maker is its owner. `rsync` sets the mode that the file has just been given, which now takes a query and no commit.

**A second query in a lookup** whose stat differed from the one that we held. It could have been the older of the two. Ticks of a counter now show when it cannot be.

## Names: the promise was kept, and the rows were lost

What is left of `tar`, `rsync` and `find` is mostly one query for each part of each path, and one more for each `stat`. A query is two round trips, since the coordinator confirms with the arbiter that it has not been replaced.

**A wrong guess, from [the first journal](mount.md#what-the-kernel-may-cache):** that folders' names could be cached safely, since the last request of a system call checks the whole path. Some calls have no last request.
`open` with `O_PATH` ends at its lookup, which looks exactly like a lookup on the way to something else, and `a/b/..` never asks about `b` again. That is not exotic. `strace` showed that `rsync` walks to every folder
with one `O_PATH` open for each part. Given a folder that another machine has replaced, it would get `ESTALE` from every later call, and the kernel cannot retry those.

| reasoned, and not built | why not |
|---|---|
| cache folders' names, in the kernel or in the mount | An `open` could miss a commit, as above. |
| the same, trusted only if checked in the last 20 ms | The same, for 20 ms. That is a promise on a clock. |
| callbacks, as in AFS: a commit waits until every mount has dropped the name | A dead mount would hold up every rename until its lease ran out, and a paused one would wake and answer from its cache. |
| resolve the whole path at its first lookup | FUSE sends one name at a time, and does not say where one system call ends and the next begins. Only `/proc/PID/syscall` and the caller's memory could tell. That takes the right to trace it, a symbolic link can fool it, and it does nothing for `rsync`'s walk. |
| let the lookup's stat serve the `stat` that follows | It would also serve an `fstat` made later, until we had withdrawn it. |
| `READDIRPLUS` | It saves nothing unless the kernel may keep what it is told. |
| commit a new file only at `close` | `O_EXCL` would no longer be atomic between mounts, and lock files rest on that. |
| have the mount ask the arbiter itself, while it asks the coordinator | It is sound, and halves a query's round trips. But every client would need a connection to the arbiter, and confirmations would no longer be shared. It is what we would try next. |

**Where a query's time goes.** On the saturated machine, under real-time priority and with data in memory, a lookup took 470 µs. Threads were switched in 11 times for it: 4 in the mount, 6 in the coordinator and 1 in the arbiter.
A `mkdir` took 1,050 µs more. With one thread in the mount's runtime the lookup took 410 µs, and with that thread and the receiver both spinning, 300 µs. Neither was kept: one thread cannot feed several streams, and spinning takes two cores from a shared machine.
They were switches in a trial build.

## Small reads: the page cache, by choice

A trip to the mount takes 21 to 26 µs here, so reads of 4 KiB that go past the page cache cannot be fast. Serving them from the cache is easy, and we could not make it keep what the mount promises of an open file:

- The last page is padded with zeros, so [a node that has one may not grow](mount.md#closing-the-zeros-by-construction). Every reader that reached the end would then be stuck there, and `tail -f` would stop.
- To follow overwrites the kernel wants a stat for each read. If it may keep that for 20 ms, `fstat` is that old too.

We reasoned out one design that might keep both. `POSIX_FADV_DONTNEED` evicts a page only if no thread holds it, so a padded page that it has evicted is certainly out of use, and the node could then grow.
But the mount would have to open its own files, poll for overwrites, and give each reader a node of its own, which ends the sharing of mapped indexes. That is many new races in the place where we have had several.

So the default is unchanged, and `mount --cache-reads` serves read-only descriptors from the cache, under the rules that mappings already have. Every `open`, listing and `stat` by name still sees each commit, and no read gives zeros.
What it gives up is that an open descriptor follows the file. On a warm mount such a reader took 0.14 s for 256 MiB, all of it its own CPU, so there is no more to gain in the mount.

## The result

One virtual machine with 32 AMD EPYC processors, both systems on its one disk, at e81bdca built with `--profile quick`. The runs were alternate, and every answer was right.
The machine was 84 to 96% idle, except for `rsync`.

| seconds | GlusterFS | ours | times as fast, by medians |
|---|---|---|---|
| reading 256 MiB, 4 KiB at a time | 0.62, 0.67, 0.47 | 1.69, 1.75, 1.48 | 0.37 |
| the same, with `--cache-reads` | those | 0.35, 0.33, 0.22 | 1.92 |
| 10,000 random reads and writes | 2.69, 2.58, 2.96 | 1.33, 1.59, 1.63 | 1.69 |
| `tar x` of 2,043 entries | 13.8, 10.7, 10.5 | 16.3, 22.0, 14.6 | 0.66 |
| `rsync -a`, **on a saturated machine** (load 46 to 155) | 27.1, 28.0, 24.5 | 84.8, 81.4, and one cut off by our time limit | 0.33 |
| `find`, by name | 0.39, 0.35, 0.39 | 0.65, 0.62, 0.65 | 0.60 |
| `find`, with a `stat` of each entry | 0.39, 0.41, 0.42 | 2.52, 2.60, 3.00 | 0.16 |
| loading 28 MB into SQLite | 18.0, 14.3, 16.7 | 4.5, 4.5, 3.8 | **3.72** |

**Only SQLite met the aim.** It now takes 22 batches. Random access and cached reads came near. Reads by default, and all the rows of trees, are slower than GlusterFS, for the reasons above.
The calm minutes ran out before `rsync`. At a fifth of the size, under real-time priority and before the last changes, it was 0.57 times as fast.

**A wrong guess:** that a calm machine would make queries much cheaper. Each took about 0.5 ms there too. So waking a thread seems to be dear on this machine whether its processor is busy or idle, and the trials
with fewer threads and with spinning deserve to be repeated in calm. The code before these changes was not timed in calm, so the counts above are the only fair measure of the gain.

## How it was checked

- New tests cover reading one's own writes, a new file's times and mode, a lost answer to `create`, and cached reads of a file that is being rewritten and extended.
- pjdfstest, and fsx with 10,000 operations, passed on all three kinds of writable mount. fsx opens its file for writing, so it does not try cached reads.
- The fault check ran twice for three minutes, with seed 23, and without `--cache-reads`. The first run broke one promise: 12 of its sleeping clients died of `SIGHUP`. It had been started in the background
  of a shell that then ended, which we take to be the cause. The second, in the foreground, held every promise.
- [An independent review](reviews/mount-and-integrations.md) read these changes afterwards.

## The versioned mount

Timed at 1f239b60, built with `--profile quick`, on an idle virtual machine with 32 AMD EPYC processors. The build also had the trial switches described below, all off. GlusterFS was Debian's 10.3.
Each of three rounds ran GlusterFS, the default mount, `run --mount` and `--max-age 1s` in turn, on new servers with three copies. Every answer was checked and right, and no row was shrunk.
The script was the one with which the mount was designed, and is not in this repository. Its tree has 2,000 files in 150 folders, with a median of 4 KiB, and its large file is 128 MiB of noise.
A *cold* row begins on a new mount. In the last round of `--max-age` the machine's processors waited 13 s for its host.

| seconds | GlusterFS | default | `--max-age 1s` |
|---|---|---|---|
| `tar x` | 13.73, 11.38, 11.14 | 11.28, 11.35, 13.02 | 10.09, 10.53, 11.03 |
| `tar x` under `run --mount`, with its commit | | 3.67, 3.72, 3.64 | |
| `find`, cold | 0.42, 0.32, 0.32 | 0.58, 0.50, 0.57 | 0.20, 0.20, 0.23 |
| `find` with `stat`, cold | 0.41, 0.32, 0.36 | 2.01, 1.82, 2.01 | 0.41, 0.41, 0.58 |
| that again | 0.33, 0.27, 0.28 | 2.08, 1.69, 1.95 | 0.11, 0.11, 0.12 |
| `git status` | 0.37, 0.33, 0.30 | 1.00, 0.79, 1.07 | 0.079, 0.083, 0.090 |
| `rm -r` | 4.41, 3.84, 3.82 | 4.92, 5.20, 5.59 | 3.58, 3.64, 5.98 |
| copying pandas in, with 8 threads | 2.21, 2.00, 1.90 | 2.04, 2.40, 2.48 | 1.76, 1.77, 3.23 |
| `import pandas`, cold | 1.82, 1.66, 1.61 | 3.01, 3.40, 3.56 | 1.81, 1.57, 2.28 |
| that again | 1.35, 1.17, 1.33 | 2.43, 2.64, 2.68 | 1.20, 1.25, 1.38 |
| writing by 8 KiB | 3.90, 3.18, 3.08 | 0.76, 0.80, 0.83 | 0.86, 0.77, 0.85 |
| writing by 1 MiB | 0.54, 0.43, 0.46 | 0.29, 0.32, 0.29 | 0.31, 0.28, 0.31 |
| reading by 1 MiB, cold | 0.37, 0.28, 0.31 | 0.16, 0.15, 0.19 | 0.15, 0.17, 0.18 |
| reading by 8 KiB, cold | 0.34, 0.29, 0.35 | 0.18, 0.15, 0.16 | 0.16, 0.18, 0.16 |
| reading by 4 KiB, cold | 0.40, 0.33, 0.34 | 0.19, 0.18, 0.18 | 0.17, 0.18, 0.18 |
| that again | 0.10, 0.09, 0.09 | 0.09, 0.09, 0.10 | 0.09, 0.09, 0.12 |
| 5,000 random reads, cold | 1.36, 1.13, 1.28 | 1.72, 1.75, 1.77 | 1.91, 1.75, 1.82 |
| the same, half of them writes | 2.14, 1.80, 2.11 | 1.17, 1.24, 1.23 | 1.37, 1.25, 1.23 |
| loading SQLite | 3.57, 3.17, 3.39 | 0.78, 0.89, 0.97 | 0.96, 0.85, 0.82 |

An earlier set, of 9dc59add on another such machine, has no GlusterFS beside it, since we had not installed that. Its first and third rounds waited 14 s each for the host, and it was slower in most rows.

| seconds | default | `--max-age 1s` |
|---|---|---|
| `tar x`; under `run --mount` | 18.1, 11.9, 16.4; 3.30, 3.65, 3.75 | 18.2, 9.8, 17.3 |
| `find` with `stat`, cold | 2.60, 2.06, 1.83 | 0.51, 0.42, 0.67 |
| `git status` | 1.27, 0.95, 0.96 | 0.094, 0.071, 0.162 |
| `rm -r` | 6.89, 5.03, 4.99 | 4.35, 3.49, 6.91 |
| `import pandas`, cold | 3.91, 2.92, 3.33 | 2.80, 1.68, 2.63 |
| reading by 8 KiB; by 4 KiB | 0.18, 0.13, 0.19; 0.18, 0.15, 0.22 | 0.15, 0.14, 0.20; 0.18, 0.19, 0.24 |
| random reads; half writes | 2.05, 1.50, 2.29; 1.28, 1.12, 1.54 | 1.85, 1.75, 2.93; 1.18, 1.17, 1.72 |
| loading SQLite | 1.01, 0.84, 1.29 | 0.78, 0.78, 0.94 |

### Keeping the mount's threads awake

**A wrong guess:** that the mount's own wake-ups were most of a query. A trial build had three switches. With the first, the thread that receives requests polls for 4 ms after each. With the second, one of the runtime's
threads also yields in a loop, and so polls its queue and sockets. The third cuts the runtime from eight threads to one. Each column adds a switch. They ran in turn, in the rounds above.

| median µs of a call, or seconds of a row | as it is | the receiver polls | the runtime polls too | and has one thread |
|---|---|---|---|---|
| `stat` | 691, 565, 579 | 652, 605, 689 | 539, 468, 570 | 419, 492, 512 |
| looking up a missing name: one query | 520, 481, 460 | 482, 453, 532 | 422, 408, 489 | 352, 417, 426 |
| `open` to read | 1,267, 1,118, 984 | 1,158, 960, 1,164 | 931, 888, 1,159 | 852, 901, 886 |
| `close` after that: no query | 134, 149, 119 | 101, 90, 110 | 45, 56, 58 | 35, 49, 42 |
| `open` to create | 2,483, 2,097, 2,024 | 1,853, 2,115, 2,202 | 2,076, 1,808, 1,914 | 1,885, 1,963, 1,724 |
| writing 4 KiB, and `close` | 4,005, 2,955, 3,213 | 3,279, 3,053, 3,765 | 3,207, 2,945, 6,326 | 2,719, 2,886, 2,643 |
| `unlink` | 2,198, 1,874, 1,957 | 1,920, 1,614, 2,156 | 1,738, 1,538, 2,084 | 1,646, 1,764, 1,712 |
| `tar x` under `run --mount` | 3.98, 3.64, 3.70 | 3.70, 3.43, 3.59 | 2.74, 3.20, 3.19 | 2.20, 2.30, 4.50 |
| random reads | 1.92, 1.72, 1.87 | 1.74, 1.95, 1.99 | 1.69, 1.69, 1.88 | 1.12, 1.27, 2.00 |
| writing by 1 MiB | 0.36, 0.34, 0.33 | 0.35, 0.31, 0.36 | 0.32, 0.33, 0.35 | 0.48, 0.52, 0.52 |

None was kept. Polling takes two cores, gains about a tenth, and brings no row to its aim. With one thread, large writes take half as long again. With all three a query still takes 400 µs, so most of it is spent outside the mount.
The disk is not the cause either: writing and syncing 4 KiB took 0.15 to 0.2 ms.

### What a call costs

Counted at 9dc59add over 300 calls or files, as voluntary context switches in `/proc`, segments that the mount sent, and the log's position. Background work is included.

| for each file, by default | requests from the kernel | messages sent | batches committed | wake-ups: mount | coordinator | other namenodes and arbiter | datanodes |
|---|---|---|---|---|---|---|---|
| `stat` | 2 | 1 | 0 | 7 | 6 | 1 | 0 |
| `open` to create | 3 | 2 | 1 | 12 | 27 | 25 | 0 |
| writing 4 KiB, and `close` | 5 | 5.8 | 1.8 | 20 | 34 | 39 | 28 |
| `tar x` | 7.7 | 8.4 | 3.1 | 31 | 65 | 73 | 29 |
| `rm -r` | 3.1 | 2.1 | 1.1 | 11 | 27 | 26 | 2 |

`--max-age` spares `tar x` and `rm -r` one query for each file, and nothing else. So these are the causes of the misses. The shares of time are reasoned from the calls' times above, and the requests of the import and of `run --mount` from the code.

| row | where the time goes | what we would try |
|---|---|---|
| `find` with `stat`, `git status` | One query for each entry. It takes 460 µs, of which the trip through the kernel is about 100. GlusterFS spends 170 µs on an entry. | Confirm the reign on the thread that took the query. Today it crosses to the replica's runtime and back. |
| the same with `--max-age`, cold | Half is listing the folders. The other half is a `LOOKUP` for each file, which the mount answers from memory in about 100 µs. | `READDIRPLUS`. The row would still stop at about 1.8. |
| `rm -r` | A commit of 1.4 ms for each file, and by default a query before it. The sync is 0.2 ms of that. | Fewer hand-offs in a lone commit, which wakes threads over 40 times in the namenodes. |
| `tar x` | Two commits of 1.4 ms, and 1.5 ms for a ticket and three synced copies between them. The contract promises both commits. | That too, and fetching the ticket before `close`. |
| `import pandas` | By default a query for each lookup, and for each `fstat` made over 1 ms after it. Either way each file takes a query to open, one to locate it, and a fetch. | Locate a small file in the step that opens it. |
| random reads | A miss is a trip to a datanode for 32 KiB, of about 350 µs. The client's cache holds half of this file. | Fewer hand-offs in a fetch. |
| `tar x` under `run --mount` | 1.7 ms for each file. Creating it and closing it each wait for the coordinator, and each of its seven or so requests from the kernel changes threads. | Defer both steps, as the client does in [a folder that its transaction has made](../crates/access/client/src/txn/new_folders.rs). |

### Three more trials

These ran alternately with the unchanged mount, from one build on ceaec0a6, on a third such machine. The first two were on together, but `tar` reads nothing and the random reads take no lease.

| | before | after | |
|---|---|---|---|
| short reads that continue no stream are not widened: random reads, s | 1.68, 1.92, 1.82 | 1.23, 1.17, 1.31 | **kept** |
| the same, half of them writes | 1.15, 1.26, 1.30 | 1.08, 1.09, 1.01 | |
| leases are returned every 20 ms, not 4: `tar x`, s | 11.0, 11.8, 12.0 | 11.7, 11.9, 11.6 | no gain |
| every runtime of every server has one thread: `stat`, µs | 557, 637, 574 | 591, 566, 566 | no gain |
| the same: `unlink` | 1,805, 1,962, 1,784 | 1,820, 1,870, 1,769 | |

The versioned mount had lost [an earlier gain](#what-was-removed): it widened every read to 32 KiB, which is too long for the client's cache. 300 random reads of a hot 32 MiB file now send 3 to 6 messages, and not 300.
The manual's figure for that row divides GlusterFS's 1.28 s, from the earlier machine, by 1.23. Other rows did not move: reading by 4 KiB took 0.16, 0.18, 0.16 s before and 0.17, 0.14, 0.19 after,
SQLite 0.81, 0.91, 0.87 and 0.90, 0.83, 0.83, and the import 3.35, 3.14, 2.97 and 2.99, 3.02, 3.37. A transaction's mount and a job's `data` read as they did.
The mount's tests and a minute of `verify/mount-model` passed. So did a throwaway check of random reads against a model, while two mounts overwrote, cut, punched and cloned into the file. The cache served most reads in 49 of its 231 passes.

Returning leases is the third batch of each file in `tar x`, but no call waits for it. And the servers' idle threads are not the cost: the hand-offs that a call waits for are between runtimes and between processes.

## Answering on the receiving thread

Four changes were timed against the mount from before them, alternately on one cluster, in development builds. The machine's load was 50 to 80, so small differences mean nothing.

| change | what was timed | before | after | |
|---|---|---|---|---|
| A request begins on the thread that receives it, which stays awake for 60 µs after an answer. | `find` with `stat`, s | 1.27, 1.63, 2.27 | 1.31, 1.61, 1.92 | Kept, since it saves a hand-off for each answer from memory. No gain shows under this load. |
| With `--max-age`, listings bring their stats by `READDIRPLUS`. | the same, cold | 0.41, 0.60, 0.77 | 0.40, 0.63, 0.35 | Kept, since it saves a request for each name. Only one pair shows a gain. |
| `run --mount` leaves small new files to the upkeep. | `tar x` with its commit, s | 4.92, 6.88, 7.03 | 3.58, 4.95, 4.57 | **Kept.** |
| A new file's ticket is fetched while it is made. | median `close`, ms | 4.1, 9.1, 9.4 | 8.8, 11.3, 9.6 | Removed. It is in 7fcd3edd. |

The last three rows include the first change.

**A wrong guess:** that any transaction's mount may write behind. A nested one can fail or be killed while its transaction goes on to commit, and a test showed a closed file left empty. So only the transaction's owner does it, and a task's mount gains nothing.

These seconds are of 7fcd3edd, built with `--profile quick`, under a load of 108 to 129. The three runs were side by side, each with its own servers. Every answer was right. `tar x` under `run --mount` took 3.66, 3.45 and 3.81.

| | GlusterFS | default | `--max-age 1s` |
|---|---|---|---|
| tar | 25.63, 23.89, 26.30 | 24.09, 24.80, 25.07 | 20.95, 21.16, 21.01 |
| stat-cold | 0.54, 0.64, 0.67 | 0.75, 0.63, 1.07 | 0.28, 0.30, 0.28 |
| stat-warm | 0.43, 0.48, 0.40 | 1.25, 0.85, 0.84 | 0.12, 0.10, 0.09 |
| git-warm | 0.61, 0.84, 0.55 | 0.76, 1.02, 1.17 | 0.09, 0.10, 0.08 |
| rm | 7.61, 7.85, 7.93 | 7.58, 8.00, 8.43 | 6.18, 6.09, 6.26 |
| install | 6.38, 6.87, 6.10 | 6.16, 6.66, 6.82 | 4.14, 4.28, 4.28 |
| import-cold | 2.53, 2.76, 2.65 | 4.54, 4.76, 4.76 | 2.72, 2.62, 2.41 |
| write-1m | 1.12, 0.92, 1.29 | 0.90, 0.88, 0.66 | 0.54, 0.49, 0.41 |
| read-8k-cold | 0.41, 0.38, 0.50 | 0.37, 0.35, 0.41 | 0.40, 0.39, 0.30 |
| read-4k-cold | 0.58, 0.49, 0.47 | 0.46, 0.57, 0.34 | 0.33, 0.37, 0.29 |
| random-read-cold | 0.96, 1.13, 0.81 | 1.40, 0.88, 1.30 | 0.78, 0.70, 0.68 |
| random-mixed-cold | 2.75, 3.38, 2.45 | 1.13, 0.91, 0.94 | 0.88, 1.12, 1.17 |
| sqlite | 7.01, 8.10, 7.27 | 2.51, 2.49, 2.01 | 1.73, 1.93, 1.51 |

The causes of the misses are reasoned from [the counts above](#what-a-call-costs), and were not profiled again.

| row | what it waits for | what we would try |
|---|---|---|
| `tar x`, `rm -r` | Two synced commits for each file, and one. GlusterFS syncs nothing. | Only a shorter commit helps. |
| `git status`, `import pandas` | A query for each lookup, and for each file read one to open it, one to locate it, and a fetch. | Locate a small file as it is opened. |
| `find` with `--max-age` | A query for each folder, one after another. | List its folders ahead. |
| random reads | A trip to a datanode for each miss. | Fewer hand-offs in a fetch. |
| `tar x` under `run --mount` | Each create waits for the coordinator, which numbers its inode. | Have the client predict that number. |
| reading by 4 and 8 KiB | Probably the load. Under it, seven reads by 8 KiB took 0.33 to 0.55 s on 0.2.0 (median 0.35), and beside that 0.32 to 0.59 s on this version (median 0.42). | Time it on an idle machine, since a small loss is not ruled out. |
