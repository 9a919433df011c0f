# Cheaper attempts, "up to date", imports and backups in 0.8.0

An independent review read these changes, and tried them on local clusters, mostly beside 0.7.0.

## Found

| what | outcome |
|---|---|
| A worker could hang for good in its buffer pool. `parking_lot` allocates a larger table of queues while it holds them all. From its 342nd thread that table has 128 KiB, and so comes from the pool, whose lock needed a queue whenever it was contended. | Mended: the pool has the standard library's mutex. Threads that only allocated hung 6 runs of 18. The test, which holds the lock, hung 10 of 10 before and none of 40 after. No real worker was seen to hang. |
| `an_attempt_whose_old_executor_is_killed_is_run_again` now waits for the successor to enrol. Its checks are the same, but it no longer meets an executor that dies earlier. | That order has a test of its own now. The product was right in it. |
| [A job stays up to date when a folder's time changes](../bugs/job-misses-a-folders-time.md). | Open, and as in 0.7.0. The manual had said that any attribute counts. |
| [An import's drafts fail other users' copies of the tree](../bugs/imports-drafts-fail-other-readers.md). | New in 0.8.0. Mended for `get -r`, `export`, `cp --at -r` and `du`, and open for the rest. |
| fsspec's `blockcache` cannot read from pactfs, and raises `AttributeError`. | Left. By its code, 0.7.0's files lacked a `blocksize` too. |
| By reading: the refusal of `saveAsTable` over a table goes by a class that older releases of Spark lack. Those still drop the table first. | Left. The guide names only Spark 4.3 as tested. |

## What held

| change | how it was tried |
|---|---|
| commands without bash | 15 commands, each with and without the shortcut, with and without task accounts: variables, signals, limits, descriptors, and six ways not to be a program. A program on a paused mount still timed out. |
| the probe for lost writes | A disk that really lost a write failed its script. The probe left nothing in `TMPDIR` but a new time of modification. |
| long keys | Keys that share 0 to 5,000 bytes, in 3 to 200 ranges. Sorts crossed an upgrade, a return to 0.7.0, `finalize`, and the deaths of both schedulers and a worker. Each output equalled a local sort. |
| "up to date" | 50 pairs of a read and a later change, through `data`, a mount and commands, with a restart of the cluster before the verdict. Only the four about a folder's time were wrong. 0.7.0 got nine wrong. |
| imports | Hard links, read-only folders, a file that became a folder, a killed update whose source then changed, a second importer, and 56,000 names. The marker never came early, as it did in 0.7.0. Importing again mended the modes of files with an ACL. |
| backups | A mock proxy gave five kinds of answer, for one or three requests, from each request of `prune` and `verify` on, and two kinds to each write of `create`. Every backup verified afterwards. Behind such a proxy, 0.7.0's `prune` broke one. |
| `srun` | Steps that failed, were signalled, killed or nested, with a process in another session. None outlived a failed step, as two did in 0.7.0. |
| fsspec's caches | 327 ways to write through three caches, with fsspec 2027.1 and pandas 3.1. None changed anything. |

Most new tests had not been seen to fail. So 23 reproductions of the ended bugs were run on both programs. All showed their bug in 0.7.0, and 14 pass now.
The other nine expect what the change removed: seven are thrown by "cannot tell", and two wait for a process that is now killed.

## Not reached

Spark was only read. Neither the oldest fsspec nor a real S3 server was tried, nor a worker that is not root, nor a worker's peak memory. A resumed job's verdict was only read.
