# Which of the leads about backups and moving data are bugs?

Each was tried once, on real processes.

| lead | verdict |
|---|---|
| Three restores at once below one missing parent fail | No longer: all three exited 0 |
| `backup forget` refuses a relative name | No longer |
| An unmounted target reads as an empty catalog, and costs the witnesses | No longer: `prune` and `create` refused, and the snapshot stayed |
| A restore that a quota refuses says that nothing was changed | [A bug](../bugs/refused-restore-says-that-nothing-changed.md), fixed |
| `node rewrite` erases a misplaced setting | [A bug](../bugs/node-rewrite-erases-a-misplaced-setting.md), fixed |
| Many clones of a scattered file exhaust the memory of `create` | It grows in proportion: 201 MiB for 220,000 extents, and 530 MiB for 820,000. A round has no bound on them |
| `admin backup d2/meta --keep 2` frees the blocks of `d1/meta` | True. The manual says to give each series its own name. Such files cannot be told from those of one series that were moved away |
| `import --trust-times` goes on from another source's draft | True, if a file has the same size and time in both. That is what the flag trusts |
| One very deep tree stops an `export` | True, and the manual says so. It now exits 3 |
| `import` clips a time after 2262 | True, in silence. Times are 64 bits of nanoseconds. Nothing was changed |
| A key file with a byte order mark is "not the key" | True. It is refused, and nothing is lost |

These were not tried: a restore that races a prune, the date that `admin backup list` shows after a restore, `tar` of a snapshot that is deleted meanwhile, and a restore during a pending upgrade.

## The recorder of restores

`verify/faults/restores` ran for 30 s on a debug build with each planted bug alone.

| planted bug | events | broken |
|---|---|---|
| `50-folder-quota-is-checked-late` | 2,700 | 19, all `quotas` |
| `51-backup-keeps-no-blocks` | 1,870 | 4, all `restores` |
