# File pins: an open file with no transaction and no polling

## The problem

A file that was open for reading on an everyday mount held a transaction, and the mount asked for its stat every 20 ms. Three cliffs came of that:

- A user may have 40,000 transactions. About 700 scripts that had imported pandas reached that, and then all of the user's scripts failed.
- A sleeping script sent 49 requests a second. A writer sent as many, to ask whether anybody wanted its lease.
- A transaction pins the whole filesystem. One forgotten `less` kept everybody's removed data.

## The options

| option | why not, or what it costs |
|---|---|
| Share one transaction among a mount's open files | It ends the first cliff only. A file that is newer than the snapshot needs another, and each pins everything. |
| Narrow the transaction, as jobs do | A narrow pin keeps every row but other files' extents. A million of them, at as many positions, would keep all metadata's history. |
| Store each pin as a row | It needs no recovery, but every open would be a commit. |
| Epoch-based reclamation: a busy mount holds a horizon, and reports its open files once a second | An open would cost no request. But its first read needs tickets anyway, so nothing is saved unless the file is never read. A paused mount would also keep everything. |
| **Hazard pointers in the coordinator's memory, each of which is also a one-shot watch** | Chosen. |

## The design

One request checks rights, signs the handle, stats, pins (file, position) and locates the first 32 MiB. Closes are sent in batches, twice a second.

- **Pruning** keeps a superseded row if a pin of that row's file lies within its life. A pin notes which versions it has kept, so the release of one that kept none costs no sweep.
- **A failover** reuses the inheritance. The client holds a signed claim for each pin, restores them in pages, and only then sends the renewal that lets the new coordinator prune.
- **Late copies of requests.** The client numbers its pins. A repeated open may pin a second version, and both are kept, since either answer may be the one that arrives.
  A pin is released only once the client awaits no open with a lower number, and the coordinator refuses such an open from then on.
- **A watch fires once.** So an old version of a busy log costs nothing, however often the log changes. The mount's rule is by state and not by event: a node that could follow
  an append, and has no watch, pins the newest version. That one rule also covers a lost session, a new file and a look that has failed.
- **Writers** have a long poll for recalls. They ask about a lease only once it has been recalled.
- **Random reads** still go to the members, as side reads. They no longer use the client's cache of hot regions, which is kept coherent through a transaction.
  [That cache](mount-speed.md) saved 12% of the messages in a test of random reads, beside cached locations.

The sequencer's only new work is to hand each decided batch's changed inodes to another task, and only once some file has been opened in this reign.

## What it gained

The machine was busy, and the new figures are of the development build. Each is one run.

| | 0.7.0 | now |
|---|---|---|
| 12 scripts with 4,000 files open each | all failed, after 108 restarts | all finished, with at most 2 transactions open |
| cores of the coordinator while 24 scripts sleep: with no file open; with 60 each | 0.07; 0.39 | 0.11; 0.11 |
| requests of a mount with 60 files and an output open, besides its session's | about 100 a second (by the code) | 2 a minute |
| another user's removed 100 MiB, on the disks 10 s later, while one file is open | 301 MiB | none |
| requests to open a large file, read its start and close it, besides the lookup | 2, and a transaction | 1, and a share of a batch |

One client then held a million pins, of 1,000 files, through the library. The coordinator grew by 230 MiB. When it was killed, the first commit took 48 ms, and restoring the pins took 10 s,
during which nothing was pruned. Every file still read right after it had been removed. A million descriptors on real mounts have not been tried.

## Does the simulator see mistakes?

We planted four, one at a time, and ran 80 seeds of `--open-files`.

| mistake | seeds that failed |
|---|---|
| Pruning ignores file pins | 50 |
| A renewal does not wait for the pins to be restored | 9 |
| A new watch misses a change that came just before it | 3 |
| A release does not sweep what its pin has kept | 33 |

## What is left

- A file below `/.snapshots` still holds a transaction, since its reader's rights are checked anew at each read. A second try of a lookup holds one for a moment.
- A user may still have only 40,000 files open for writing in place. Each such lease is a row, which a new coordinator reads before it serves.
- `txn list` does not show who keeps a removed file open.
