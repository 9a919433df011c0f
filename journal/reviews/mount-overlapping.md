# A second independent test of the mount

Do overlapping calls, `--max-age`, killed mounts, quotas or full disks make the mount lose data or answer wrongly? Yes: 0.2.0 (`69c0574`) failed twelve checks, seven of them without `--max-age`.
Each was suspected from the code, and then shown on the real programs. The causes below come from reading. This test mended nothing.

## Finds

| what happened | cause |
|---|---|
| **Renaming a log tore appends from two mounts**, with no error: 36 of 9,797 lines of 10 KB, and 29 of 11,677. With `chmod` for the rename, 0 of 10,755. | `commit_for_new_name` seals the file's other versions in the middle of a write. |
| Two descriptors of one mount each locked and wrote a range of their own. One `close` gave `ESTALE`, and its write was gone. One had been opened before another client's write. | A lock leaves two nodes of one version, and `make_current` unsecures the one that has writes. |
| A lease holder's stores to a mapping were lost, with `ESTALE`, after an outdated mapping on its mount was synced and another mount appended. Without that sync they were kept. | `ed7dd10` takes a node for idle by `is_dirty`, which does not see stores that the kernel still has. |
| A revoked user's store and `msync` committed, and its read of bytes that nobody had read succeeded, while another user had the file open. Alone, its read got `EACCES`. | Pages are read and written back with any opener's rights. |
| Over a quota, `python3 -c 'print(...)' > tmp && mv tmp result` exited 0 and left `result` empty. | Only the flush at exit gets the error, and the bar on renaming ends with the last descriptor. |
| An unlock succeeded, though what was written under the lock had been refused by a quota. | `commit_under_lock` skips a node that has lost its writes. |
| After a writer's `close` gave `EDQUOT`, a reader's descriptor kept the refused bytes, and could not be locked. A SQLite process that met the quota could not read its database, even by a new connection. | A node's loss lasts as long as its descriptors. |
| **With `--max-age`, a new `open` read old bytes** while another reader had the file open. A counter under a lock file lost an update. | `open_version` ignores an outdated node unless it pins. |
| With it, an appender was told the old size, so a table got two headers. | The same. |
| With it, a `stat` and a new `open` lacked the mount's own append, after its `fsync`. | The append went through an older node, and the kernel kept the newer one's name. |
| With it, `unlink` gave `ENOENT` and `mkdir` gave `EEXIST` after another mount's rename. The guide says that the cluster checks every change. | The lookup answers first. |
| With it and `--all-users`, another user could still list a folder straight after `chmod 700` on the same mount. Reading a file there was refused. | Listings are forgotten only when the owner loses rights. |

One lead is left. Three opens gave `EBUSY` 30 s after the leases' holder was killed, in a run with three short pauses of the coordinator. The guide says that leases end after 20 s.
Two tries with one killed coordinator did not repeat it: each write succeeded after 21 s.

## What held

- `verify/mount-model/run` as `nobody`, with seeds 301 and 302: about 6,500 steps, through 18 faults and 4 pauses past a lease or a lock.
- Six runs of 50 to 80 s, with up to 28 programs at once on two mounts. Four were as `nobody`. They had SQLite with three kinds of journal, counters under `flock`, and appenders. Five also had git with `push` and `gc`, changes of names,
  and threads that wrote parts of one file by `pwrite`, mappings, `O_DIRECT` and `copy_file_range`. No confirmed row, commit, count or line was lost, torn or repeated, and nothing hung.
  Four runs had the model's faults. One of those also had two killed mounts, and one had `--max-age 1s`, where threads met old bytes. The other two paused all namenodes or all datanodes for longer than `--timeout`.
- Datanodes that were full, by `--capacity`: writes gave `ENOSPC`, and the ten confirmed files were whole. A file whose mapped stores could not commit could not be renamed into place.
- 32 appends of 5 MB with `O_DIRECT`, from four programs on two mounts.

Not tried: cut networks, full namenodes, a disk that is really full, `run --mount`, a job's data folder, and a mount that is served by anybody but root. The model's own calls still do not overlap.
