# Leases and open files in 0.8.0

An independent review of folder leases, the memory that a worker's scripts and `data` share, small files that come by the folder, and file pins. Everything ran on one busy machine, over loopback.

## Found

| what | state |
|---|---|
| [`data` kept the rights of a group that its user had left](../bugs/data-keeps-a-group-that-its-user-has-left.md) | mended |
| [A script's read of a large file could leave no audit line](../bugs/shared-pieces-hide-a-read.md) | mended |
| [A task runs on after its user has left a group](../bugs/task-runs-on-after-leaving-a-group.md) | mended |

## What held

| trial | result |
|---|---|
| 227 random changes from elsewhere: renames of folders above, links, modes, owners, groups, removals of trees, snapshots. About one in eight was made while a mount was paused. After each, three users' leased mounts were compared with their own under `--no-leases`. | Stats, listings, rights and bytes agreed, but for one `access`. The other of the two runs was changing that user's groups meanwhile, and the next `open` on the reference mount agreed with the leased one. |
| Two users' scripts and a mount read two files in two folders, which 12 transactions changed together. The mount was paused for six. | None of 22,774 readings was stale, or showed half a transaction. |
| A job publishes into a leased folder, and another replaces that output | Each showed at once. |
| A user is revoked while their mount is paused | Its first answer on waking was `EACCES`. |
| 18 open files are rewritten in patches, appended to, cut, replaced or removed with their tree. Then come up to seven failovers, one while the mount is paused for 8 s. | Every byte was right. `df` showed nothing pinned 8 s after they were closed. |
| A mount is paused for 32 s while its open file is overwritten | Reads gave `ESTALE`, and no wrong byte. That is [a known issue](../bugs/paused-mount-loses-open-files-bytes.md). |
| 0.8.0 serves a mount, a script and `data` on folders of 0.7.0, and is not finalized | 0.7.0 opens them again, and reads the files, jobs and audit log. No prefetched read was among those lines. |

| seconds that a write waits, with leases in use | tries | range |
|---|---|---|
| the coordinator is killed | 6 | 0.83 to 0.85 |
| the coordinator is paused | 6 | 1.05 to 1.11 |
| another user's mount holds the folder, and is paused | 6 | 0.60 to 0.86 |
| that mount is running | 6 | 0.03 to 0.08 |

The wait for a paused mount is bounded for each commit, but it can recur. A user who keeps waking and pausing a mount can delay each change that follows a quiet second, in any folder that they may list.

## The change to the fault check

`2d96ff3e` is as strict for each job that it judges. A job that looks for its own effects must now never be joined, which is the new rule. One that does not look is judged exactly as before.

But each check meets fewer jobs. "Up to date" and "joined though stale" now have force in about one job of five, and had it in two, since a job that looks is stale whatever else happens. The resumed jobs that do not look
no longer test that `data` hides their effects. For those that look, the words of the refusal are not checked.

## Not reached

- Network cuts, clocks that stop or drift, and mounts for all users beyond the existing tests.
- Rollbacks and restores with leases out, and erasure coding under open files.
- The bounds on the coordinator's table and on a machine's memory were only read. A client that renews and never acknowledges can lengthen its list of recalls without a bound; the product's own client always acknowledges.
