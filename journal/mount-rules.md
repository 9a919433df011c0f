# Four rules for what the mount confirms

## The problem

An independent test found 19 ways for the mount to lose a write or show wrong bytes, most of them in plain use. They came from guessing at what FUSE does not say: who shares an open file, whether it is mapped, and where a `write` ends.

1. A lock protects all that is done under it (`reloading.rs`, `lock_users.rs`, `wal.rs`).
2. A loss is remembered until it has been told (`losses.rs`, `mappings.rs`).
3. An append is whole or absent, and a reader sees the start of a version or gets an error (`appends.rs`, `following.rs`).
4. A change gets no time from before others could see it (`commits.rs`).

The mount now reads those three facts from `/proc` (`processes.rs`). It never writes there.

## What a lock guards

| option | outcome |
|---|---|
| Never reload beneath any lock | Not built. A program that holds one record's lock and takes another's would fail whenever another mount had written any record. |
| Reload only if the other writer held a lock | Not built. A version does not say how it was written, so this needs a new stored field for each file. |
| Compare the locked bytes in both versions | Chosen. A lock on over 64 MiB stands for the whole file, and so do SQLite's. At first any lock past the end did too, which [stopped sound programs](bugs/presence-lock-fails-record-locks.md). |

A program that lets one byte stand for its whole file, and takes a second lock after a transaction has written elsewhere, is still reloaded. On a disk it would see that write too.

## Mappings and the lease

| option | outcome |
|---|---|
| Keep the lease for every descriptor that could be mapped | Not built. An idle SQLite connection would shut out all other mounts. |
| Give way after 10 s, drop the pages, and fail the next touch | Not built. It kills the program that came first, with its work. |
| Keep it while `/proc` shows a writable mapping | Chosen. The second program gets `EBUSY` before it has done anything. |

Programs that map several files first and lock each later would wait for each other in a circle. So a mapping gives way while another client holds a lock on its file.
Eight tests had another client write beside a mapping. Their mappings now take and release a lock first, and they assert what they did.

## Readers beside an append that lands elsewhere

| option | outcome |
|---|---|
| Fail their reads at once | Tried. A program that only opened a busy log and read it through got `ESTALE`, in `a_log_that_both_mounts_keep_appending_to_can_always_be_opened_and_read`. |
| Reload the node | Not built. A reader that had seen the append would get it twice, and miss the other's, in silence. |
| Give readers and appenders a node each | Not built. Programs of one mount would no longer see each other's writes at once. |
| Let the append wait 3 s for the readers, and then fail those that stay | Chosen. That test passed 9 times of 9. |

## What it costs

Seconds in three runs each, taken in turn, with every answer checked. The machine was overloaded, and the new program was a test build, so these are rough. We suppose that most of the cost is the second commit that sets the times.

| | before | after |
|---|---|---|
| writing 200 small files | 2.8, 3.3, 3.0 | 3.8, 4.3, 3.5 |
| 40 inserts by SQLite | 3.2, 3.2, 3.5 | 4.6, 5.0, 4.8 |
| reading a log 100 times while two mounts append | 5.8, 5.7, 4.9 | 7.2, 6.9, 7.9 |
