# The everyday mount beside GlusterFS

## The problem

The everyday mount was slower than GlusterFS with three copies at small reads, random access, trees of small files and SQLite. The aim was twice its speed on each,
while every `open`, `stat` and listing still sees each acknowledged commit, `close` still commits, and no promise rests on a clock.
[`compare-mounts`](../verify/peers/README.md#the-mount-beside-glusterfs) runs both and checks their answers. [The result](#the-result) is last.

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
