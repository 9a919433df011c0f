# Joining two lines of work in the shared types, the store and the namespace

Release 0.1.0 (`abba8b6`) and the unreleased line (`53304d3`) had both changed these crates. The release's behaviour and
bytes win, in the other line's layout. The store and the replica are the release's, whole. Eras of restores, backups, the
second refusal for full disks and direct writes are gone.

## Rows

| row | the unreleased line | now |
|---|---|---|
| tag 8 | extended attributes | the release's activity; extended attributes have 13 |
| a block, and a copy's nonce | reordered, with nonces of four bytes | as released |
| atime and ctime | in the middle of the activity row | last, and only in format 2 |
| times in a snapshot | copied on write beside tombstones | the release's versioned row |
| the format in force | always a row | no row in format 1 |

FIFOs, sockets, extended attributes and quotas are refused in format 1. The test goes by the format at the transaction's
snapshot. Going by the newest would give a transaction that is replayed after `finalize` other answers than it first had.

A released test allows 200 bytes of a batch for moving one tree and removing another, and with both lines' rows a trial took
217. We kept the bound. A row of usage was reserved 48 bytes and can take 39, which gave 201. An activity row with no atime,
whose ctime is its mtime, is now written in the shorter form of format 1, which passes. Most are of that kind.

## Counting what exists

A released store has no usage, so its first removal panicked in the sequencer. Now nothing is charged in format 1. At
`finalize` a walk over the inodes begins, with its cursor in a row, and commits charge only for inodes behind the cursor.

| who drives the walk | |
|---|---|
| A task of the namenode | Not built. It would need its own pacing, its own regard for the disk's reserve, and a start at each takeover. |
| The queue of deferred work | Chosen. It has all three, and the namenode did not change. |

One trap: a file that has lost its last name keeps its rows until it is taken apart, and they do not say so. The walk would
charge it, and nothing would refund it. Refunding only when the rows go would make a user wait after `rm`. So while the walk is
under way, queueing that work sets the file's links to zero. The queue is first in, first out, so what was queued before
`finalize` is done or queued again before the walk's first turn.

The walk ends only if upkeep outruns the making of files, since new inodes mostly lie ahead of the cursor. The first version of
the random test gave upkeep about two rows in 25 actions, and never ended. How long the walk takes on a large store has not been
measured.

## What merged cleanly and was wrong

Undoing the mends of the first six rows made the tests in them fail.

| fault | mend | test |
|---|---|---|
| A large copy showed its original's bytes through a punched hole. | A loan respects holes, also those that the original got in the same transaction. | `attributes`, `random` |
| A large copy from a snapshot borrowed the newest extents. | It takes no loan, so it is limited as any commit is, to about 98,000 extents. | `reviving` |
| A user's link could lead an administrator's copy from a snapshot, or change of an extended attribute, to a closed file. | Both check for that. | `reviving`, `attributes` |
| The audit log named `/.pactfs/held/ID`. | A hold remembers where it led. | `tracing` |
| A large copy was staged over many batches before its quota was checked. | Each round checks first. | `quotas` |
| The folders that keep what a task removes could pass a quota of files. | They count, but refuse nothing. | `quotas` |
| Kept names were not audited. | Each is a `link`. | `tracing` |
| A copy from a snapshot did not keep what it replaced, or take its folder's copies. | It does as any copy does. | `reviving` |
| A task could set extended attributes on another job's work. | They count as a change in place. | `lasting` |

A copy from a snapshot judges today's permissions by its own transaction's snapshot, which is pinned. The unreleased line read
the newest rows, which the release no longer allows without a pin.

The random tests now draw holes, extensions, FIFOs and extended attributes among the release's workloads, so their seeds give
other histories than they did. Their assertions are unchanged.

## redb

redb reports a newer file format as corruption, so going back to an older program would have set every namenode's store
aside. The store now reads that byte from the header, once the header has passed our own checksum, and refuses to open. redb is
pinned to 5.0.1, since the store parses its pages.
