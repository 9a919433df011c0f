# One copy of a reference for many scripts

Each batch script has a mount of its own, so that its writes and locks carry [its own run's fence](scripts-on-workers.md). The kernel caches by mount, so twelve scripts held an index twelve times.

| option | why not, or what it costs |
|---|---|
| One mount for a user's scripts | A page that is written back does not say whose it is, so no run could be fenced alone. |
| FUSE passthrough to a copy on the local disk | The whole index would be copied before its first byte is read, and take the scratch disk. |
| Passthrough for mappings, and direct reads by the script's own mount | A mapping and a `read` of one descriptor could then disagree. |
| Passthrough for every large file that is opened to read | Such a descriptor cannot follow appends, be reloaded by a lock, or see its own script's writes. Logs and databases would go stale in silence. |
| **Passthrough to a hidden mount of versions, for large files that nobody may write** | Chosen. The user says by `chmod a-w` that a file is finished. |

The worker serves one more FUSE mount, which is read-only and attached to no folder. It has a file for each user and version. A script opens, pins and locks on its own mount, with its own rights, and only its reads and mappings pass through.
Any script that has the version open may fetch for the others. So nothing is written through shared state, and every fence is as it was.

Twelve scripts that mapped one file of 256 MiB held it 12.0 times before, and 1.0 times after, by the sum of their `Pss`. They took 1.4 s and 1.7 s, in single runs of an optimised and a development build. A file of 50 GB was not tried.

It takes Linux 6.9 and root. Otherwise, or if anything fails, each mount has its own pages as before.

## What took care

- A mapping keeps the hidden file open, and not the script's own. So a script's pin lasts until the hidden mount has no handle of that version.
- The kernel lets a node's descriptors all pass through, or none. So a writer gets another node, as beside a log's readers.
- A read that fails must not pass for the script's own failure. It is recorded on every sharer's mount before the kernel hears of it.
- A read-only file can still grow, by its maker's descriptor or after a `chmod`. [A review](reviews/mount-0.8.0.md) found that readers then took the old end for the file's. Such a read now fails.
- Users do not share, since a page that is present tells that another has read it.
