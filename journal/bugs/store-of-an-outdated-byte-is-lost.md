# A store of the value that a stale page already holds was lost

**Showed.** A page held `AAAA`, and another mount committed `BB`. Before its own mount had noticed, a program stored `AACC`. `msync` succeeded, and the
file held `BBCC`. An independent review found it. Stores to bytes that another had just appended were lost too.

**Cause.** The mount finds stores by [comparing a page with its twin](mapping-undoes-confirmed-write.md), and the kernel sends the very same request whether the
program stored `AACC` or only `CC`. So no rule at the write-back can be right. The first fix guessed from which bytes had changed, missed this case, and
[refused sound programs](idle-store-is-refused.md). Failing in both cases broke the fault tests' race `paint_beside` in five runs of five.

**Fix.** No page that can be stored to is ever out of date. While a file is open for both reading and writing, a mount serves its pages only under
[a lease](../../crates/meta/namenode/src/file_leases.rs), and [drops them all](../../crates/access/mount/src/tenure.rs) before it returns that. Others' commits to the file's bytes wait, in order. A lease is a row, so it outlasts a
failover, and takes the right to write the file. It is broken if somebody waits while its holder has no session, or has ignored that for 20 s. After each write-back the mount asks whether
its lease still stands, and if not `msync` fails with `ESTALE`, so nothing rests on a clock. The guessing is gone.

Three things keep two mounts from waiting for each other. A file has one holder, whose own commits never wait. The [commit of its stores](unsynced-store-mixes-with-later-write.md) does not wait for renames.
And pages are dropped around the reads that wait for the next lease, since the kernel would wait for those.

**Test.** `mount::outdated_pages` has the reproduction's cases, a broken lease, a failover, and random calls by nine processes on three mounts against a plain model. On the program before the fix that
model met lost stores and `ESTALE` within five seconds. With it, 9,000 calls on two mounts met neither, nor did 14,400 on three through 22 kills and pauses of the coordinator and 11 pauses of a mount.
120 processes that stored without pause on three mounts lost nothing, and a writer beside them waited 2 s at most. The namenode's tests have rights, order and an ignored recall. The reproduction exits 0.
Two harsh fault runs of three minutes held every promise, one of them with faults of mounts and the coordinator only.
`a_store_that_may_have_been_missed_is_reported` demanded the guess's refusals. Its cases must now succeed, with the right bytes. The simulator does not take leases.

**Cost.** Three new requests, a field in `OpenSession` and in a session's row, and a row for each lease, in the store's format 7. These figures are medians of 100, on a very busy machine:

| | before | after |
|---|---|---|
| a synced write to a file that another mount has mapped for writing | 7 ms | 18 ms |
| the first fault after another's write | 1.5 ms | 4.4 ms |
| `msync` | 10 ms | 9 ms |

- A mount that is paused, killed or cut off stalls such a file's other writers, and their mounts' faults on it, for 20 s. So can any user who may write the file, each time that he takes its lease. A failover can start that time again.
  A commit that waits for one file keeps the other files that it edits from being leased meanwhile.
- The kernel does not say what is mapped, so a `sendfile` or a read-only mapping takes the lease too, if anybody on its mount has the file open for both reading and writing. Two such mounts take turns, and read their pages again each time.
  Each lease costs two commits, and a request every 20 ms. While no commit is possible, the first fault waits for `--timeout`.
- While a commit waits for a stopped mount, a rename on the waiting mount stops all its other calls too. A `--timeout` under 20 s fails that commit, and so loses its writes, with `EIO`.

Other files take no lease, and their commits cost one look in a table.

**Attempt to break it.** An [independent review](../reviews/mount-fixes.md#a-third-review-leases) found [mixed bytes](unsynced-store-mixes-with-later-write.md), [a refusal that rested on a clock](slow-thread-refuses-a-store.md)
and [leases after a `chmod`](queued-leases-outlast-the-right-to-write.md), which are fixed. A first form let a file that the kernel had forgotten get a second node, whose lease the first then returned, so that `msync` was refused. That has a test, whose program failed before.

**Found by.** An independent review; see [mount-fixes](../reviews/mount-fixes.md).
