# What could independent testers still break?

Five independent testers took `06686bb`, the brief and the lists of promises and known bugs, and one part each: the core, the clients, the operator's tools, jobs, and [every promise](../runs/promise-checks.md).
Nine more then each took a group of the new fixes. All worked on the unchanged programs, as separate processes, and showed nearly every find more than once, with a control. The first four stopped after 30 to 45 minutes, and the nine after 10 to 25.

They reported about a hundred finds. Each bug has [its file](../bugs/README.md), which says who found it. **Every one of the fourteen found something**, the last included, so more bugs are to be expected.
About a sixth of the finds had been caused by a fix, and most of those by fixes to the mount, to fsspec's caches and to resumed jobs.

## What held at `06686bb`

| part | what was run |
|---|---|
| the core | 5.1 million scattered writes against a model, through 77 faults. 12,600 transfers in one sparse file, through 97. A namespace of 196,000 files with snapshots, through 21. No power cuts, partitions or permissions. |
| the clients | 820,000 random steps on two mounts and under `run --mount`, partly through 67 faults; two bugs with links showed. 3,100 writes by zarr, pandas, pyarrow and fsspec under faults. |
| the operator's tools | 310 procedures from the runbooks beside 50,900 writes, amid kills and pauses. Not the dashboard or the systemd units. |
| jobs | 1,356 scenarios through about 390 kills and pauses, 26 real pipelines, 1,260 pairs of a read and a change, and 288 splits. Not limits, fair shares, full disks or partitions. |

`mount = true` under task accounts was not tried, since they may not open `/dev/fuse` on that machine.

## Reported, and judged not to be bugs

- A job that rewrites its own input cannot be resumed, and is stale once published. That refusal is promised, and [the reference](../../docs/reference/job-life.md) now says so plainly.
- Commits of 12 MiB can fill a namenode that has 120 MiB free, and it then waits for an operator, as the runbook says.
- With no arbiter `wait-safe` never ends. It says why, and is right.

## What became of their other leads

The testers had seen these once or twice, or suspected them from the code. Another independent tester followed them shortly before 0.4.0.
*Tried* means one run on a small local cluster, unless it says more. *Read* means that the verdict rests on the code alone.

| lead | how | verdict |
|---|---|---|
| After a joined `run` was refused for a stale predecessor, the next `run` called the job up to date | tried | **It was so, and is now mended.** Submit `a`, and `b` after it; replace a file that `a` has read; run `b` twice. The first exits 1, and the second 0, with the old result. `join_published` does not call `compare_chain`. If `a` is submitted again too, as a whole pipeline's script does, both are refused. |
| A writer on a mount that started a child during an outage lost its unclosed writes | tried | Not seen. All namenodes were paused for 11 s, with `--timeout 3s`. Three files kept every byte, as they did with no child. Writes are given up only when the last writer's file is released. |
| `sendfile` gave no bytes for its caller's own write, under faults and other mounts' removals | tried | Not seen in 9,062 calls over 30 s, through four kills and another mount's removals. That is too short to rule out a rare race. |
| `fsck` may call new blocks missing if their datanodes return while it counts | read | **Still so.** It fixes the set of datanodes that it has read, and then counts the newest rows against that. Six tries with 65,536 blocks did not show it, but their datanodes most likely returned before the count began. |
| A file with four copies that only a snapshot held stalled the drain of one of four datanodes | tried | **Still so.** The drain names the block and says that datanodes may be too few, but does not name the snapshot. The runbook's `set-copies` needs a live path. Deleting the snapshot ended the drain. |
| `open_files(..., compression="gzip")` through a cache writes uncompressed bytes | tried | **Still so**, through both caches of fsspec 2027.1.0, and over its own `memory://` too. It is right without a cache. |
| Appending to a new path through `filecache` raises `TypeError` | tried | Gone. The bytes were saved. |
| Closing a file beneath an unclosed `ORCWriter` aborted Python | tried | Not ours. pyarrow 27 aborts over a local file too, and both are left with 3 bytes. [The guide](../../docs/guides/python.md#when-a-file-is-saved) says to close the writer first. |
| A failed fsspec `mv` left its target's new parents | tried | **Still so.** `_rename` makes them first, in a commit of their own. |
| A commit that has lost every copy of a block says that no namenode is the coordinator | tried | Gone. With its holders wiped it says that the block was lost before its commit. With them only dead it says that the time ran out. Nothing commits. |
| Catching up over a slow link sent four times the log's size | read | **A likely cause remains.** `PeerCaller::call` repeats its request from 200 ms on, and the source sends the whole answer again whenever its queue has room. |
| A batch that takes over 30 s to cross a link can never be fetched | read | **Still so.** `fetch_timeout` takes no account of progress. A usual piece of 2 MiB needs 0.6 Mbit/s, and the largest batch 9 Mbit/s, before any repeats. |
| Repair always picks the farthest rack, even if no datanode there can reach the source | read | **Still so.** `order_copies` chooses the distance without regard to failed fetches. |
| A `put` with over 16,384 receipts is not run again after a conflict | read | **Still so from a pipe.** Its commit takes several requests, so the coordinator cannot run it again, and the client cannot read the pipe twice. It fails, and says so. |
| `forget` of a name that no datanode has says that it is forgotten | tried | Mended. It says that none has that name. |
