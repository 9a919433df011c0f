# Concurrency control: validate at commit, and lock nothing

## The problem

Transactions must be serializable, 6,000 may be open at once, and some stay open for hours while their tasks run.
Thousands of them add names to one job's output folder, or write to one file. Two-phase commit takes a network round
and an fsync. Measured before this work began, PostgreSQL's two-phase commit, which holds row locks through both
phases, gave 6,200 commits a second spread out and 205 in one folder. So no lock may be held while waiting for anyone.

## What we built

A transaction runs on a snapshot, keeps its writes private, and records what it read. One thread, the sequencer, takes
commits in turn: it checks that those reads would come out the same now, batches in flight included, and merges the
writes into the open batch. The serial order is the order of commits. A transaction that only reads is never checked.

| what was read | still holds if |
|---|---|
| a name or its absence, permissions, a size, a note | the row's version is no later than the snapshot |
| a listing, or that a folder is empty | the folder's last change of names is no later than the snapshot |
| a range of bytes | the file has not changed; or no extent in the range has a later version, as many of its bytes are stored, and the file still reaches that far |

Writes, appends and truncates read nothing of the file. They are kept as edits and applied to the newest extents at
commit. Times, link counts, reference counts and totals are merged likewise, in rows without history.

## Options

Only the last of these was built both ways. The rest is reasoned, not measured.

- **Locks.** A paused task would block others for its whole lease, and the figures above rule out holding them in commit.
- **Snapshot isolation.** It admits write skew, and two renames that together make a loop.
- **Serializable snapshot isolation.** It aborts fewer writers, but must track readers, may abort them, and keeps that
  state in the memory of one coordinator. Ours rebuilds a read set by replaying operations, so it survives a failover.
- **A window of recent write sets**, as in FoundationDB. It is fast, but refuses whatever is older than the window.
- **Versions in the rows.** Exact at any age, at one lookup for each read: six for a create two folders down.
- **Versions in the rows, behind a filter** (chosen). A 1 MiB table holds, for each hash of a key, the last position
  at which such a key was written. If that is no later than the snapshot the lookup is skipped. Otherwise the row
  decides, so the filter can cost time but never a wrong answer or a conflict.

Microseconds of the sequencer's thread for each operation, from `examples/commit_cost.rs`: median and range of three
runs of 204,800 operations, store on disk, no network or log. The two variants ran at the same time on a 32-core
machine with a load average of 60 to 80, so **the figures are noisy and high**. The variant without the filter is
`Draft::may_have_changed` returning true.

| | with the filter | without |
|---|---|---|
| create, one folder | 5.1 (1.5-5.2) | 8.0 (6.9-8.8) |
| rename, one folder | 2.8 (1.9-4.6) | 9.5 (4.9-10.1) |
| create, 512 folders | 2.7 (1.6-2.8) | 11.2 (5.4-12.5) |
| rename, 512 folders | 4.1 (3.6-5.6) | 9.0 (5.9-10.2) |
| create with one block of 3 copies | 10.5 (9.2-17.8) | 16.3 (13.0-19.0) |
| 4 KiB write into one 1 GiB file | 21.9 (19.0-24.1) | 22.5 (20.6-22.8) |

Running a create or a rename took 3 to 18 microseconds more, which need not be on the sequencer's thread. A create
writes two rows and its folder's time; a rename the same, with a second time if it changes folder. The filter does
nothing for random writes, which have little to validate.

## Details that decide whether it is right

- **A truncate leaves no version**, so versions alone would pass a read whose bytes were cut off and regrown as a hole.
  Hence the count of stored bytes. A read inside a hole likewise needs the file to stay long enough.
- **Reading one's own append reads the size**, since the append lands wherever the file ends at commit. Reading one's
  own write at an offset reads nothing. An append refused for making the file too large has read the size too.
- **Errors are reads.** A failed step's writes are taken back and its reads are kept.
- **Compaction keeps logical versions.** One version for a merged extent, the greatest, is safe but makes readers of its
  older parts conflict. A list of versions in the row is exact but grows for ever. We merge rows only where no open
  transaction could tell the versions apart. The price: while a very old transaction is open, a compacted file's bytes
  are contiguous but its rows stay many, until that part is compacted again.

## What went wrong

The first version bounded a transaction by an estimate of its own writes. That missed what a commit does to rows that
it never read: truncating a file of a million extents made a batch too large for a frame, which would have stopped every
writer. Now the commit measures what it added and takes it back if that is over 24 MiB, and replaces at most 200,000
extents. Removing a file or a tree of any size is a few rows, with the rest left to a queue.

## How it is checked

Random transactions run against a plain model while batches are pipelined and pruning, chores, compaction and failovers
go on. Every commit is run again alone and must give the same answers. Another test requires a read to conflict *only*
if it would now read differently. All passed at the first attempt, which proved little, so we planted 15 mistakes, such as
not validating absence, not moving an append, and forgetting a version twice. The tests caught 14. The one that they
missed, a merged extent keeping its first version rather than its greatest, now has a test. One run of 1,500 seeds for
each of three workloads made 105,080 commits, 93,773 conflicts and 7,891 compactions, with no difference found.

## Known limits

- A page of a listing reads the whole listing, and a name that came and went counts as a change.
- An inode is one row, so changing a folder's copies conflicts with those who use a path through it, as a chmod does.
- Truncating, unlike removing, costs the sequencer time in proportion to the extents that go.
- By the estimate, one transaction can write about 60,000 small files. One that has made over a million reads cannot write.
- Removing a tree once checked only its top folder. [That is mended](removing-a-tree.md).
