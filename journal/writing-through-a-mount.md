# Making a mount's writes as good as a command's

All figures are single runs of the development build on a busy machine.

## Files that were never coded

A mount cuts a block every 5 s, and whenever its buffers fill. Coding takes only blocks of a quarter of the block size, and compaction joined only pieces of under 64 KiB. Blocks in between stayed in three copies for good.

| option | why not, or what it costs |
|---|---|
| Hold the bytes longer on the mount | Writes must commit after 5 s. |
| Write the whole tail again with each commit | It sends a slow writer's bytes up to six times, and does nothing for appends by commands. |
| Join the small blocks of every file | Without coding it rewrites data only to save a few rows. |
| **Join them if the file is to be coded** | Chosen. A short extent counts toward the file's place in compaction's queue by its size, so no row changes, and a file's short end alone queues nothing. |

A file that was written at 2 MiB/s went from 0% of its bytes coded to 100%. Sixteen files of 20 MiB, written at once, had 91% coded, where 32 had had none. The rest is their short ends.

## A transaction that writes thousands of files at once

With 8,000 files the buffers filled at 32 KiB a file. Each such layer became a block, and the transaction ran out of metadata at 6 GiB. Letting files share a block would still cost a row for each piece.
So a transaction's mount parks all open layers in a local file when its buffers fill, and no longer sends a layer for being 5 s old. The file is not synced, since most of it may never reach the disk, and has checksums instead. Those 8,000 files then took 7.1 GiB, in 8,000 blocks.
The limit is still there: past 16 GiB of parked bytes, or a quarter of the free space, the layers go as they are.

## Small files in `run --mount`

`tar x` cost a lookup and a create for each file. As root it also set each mode, which first waited for the file's bytes to reach the datanodes. Now a folder that the transaction has made answers for missing names itself, and the mode does not wait. Under `strace`, a mode took 0.63 ms where the optimised build before had taken 0.88, and the whole of `tar x` was not measurably faster.
The create is still a request. Deferring it needs the new inode's number in advance, and a command that shares the transaction could take that number. It needs a way to reserve numbers, which has not been built. [Later](deferred-creates.md) we did without one.

## Waiters for a lock

A mount that was refused asked again after up to 100 ms, so a newcomer was likelier to win than a long waiter. The coordinator now keeps a queue for each file, with a long poll.
A strict queue would add deadlocks that Linux has not, as when the holder of a shared lock waits for another program that wants one behind a writer. So a waiter gives way only to earlier ones that could have their locks now.

**That does nothing for SQLite**, which only tries its locks and sleeps by itself. With 24 slots, 96 scripts added 4.3 rows a second before, with the optimised build, and 3.5 after. A trace of twelve mounts shows why: an insert made about ten tries, and each try's four changes of locks are commits.
Giving the lease up at a descriptor's first lock gained nothing that we could see, and cost mappings their unsynced stores, so it was undone. [Its retries now queue](sqlite-retries.md).

## The times of a transaction's files

We first meant to give every file the time of the commit. But `pip install` records each source's mtime in its `.pyc`, so all of those would be outdated. A new file is as if renamed into place, which keeps its mtime on a disk too.
Only a change to an older file can mislead `make`, so mtimes move only from the first such change on.
