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

## Leads that nobody followed

Seen once or twice:

- `sendfile` gave no bytes for its caller's own write, under faults and other mounts' removals.
- A writer on a mount that started a child during an outage lost its unclosed writes.
- `open_files(..., compression="gzip")` through a cache writes uncompressed bytes, which comes from fsspec. Appending to a new path through `filecache` raises `TypeError`.
- Closing a file beneath an unclosed `ORCWriter` aborted Python. A failed fsspec `mv` left its target's new parents.
- After a joined `run` was refused for a stale predecessor, the next `run` called the job up to date.
- `forget` of a name that no datanode has says that it is forgotten. A file with four copies that only a snapshot held stalled the drain of one of four datanodes.
- A commit that has lost every copy of a block says that no namenode is the coordinator.
- Catching up over a slow link sent four times the log's size.

By reading:

- Repair always picks the farthest rack, even if no datanode there can reach the source.
- A batch that takes over 30 s to cross a link can never be fetched.
- `fsck` may call new blocks missing if their datanodes return while it counts.
- A `put` with over 16,384 receipts is not run again after a conflict.
