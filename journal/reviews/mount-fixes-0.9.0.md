# An independent test of the mount's fixes for 0.9.0

It read the changes that give a mount [one node](../one-node-for-a-mount.md), and ran the program from before and after them side by side, at a load of 90 to 200.

## What it found

| what goes wrong | before too? | now |
|---|---|---|
| `cat` shows an append where it then does not land, if another client appends after that reader has left. It showed in 5 of 10 stresses of 20 s. | no | [mended](../bugs/closed-reader-was-shown-an-append-that-lands-elsewhere.md), and 0 of 4 |
| A writer of stripes gets `ESTALE` when it rewrites its own. | no | [mended](../bugs/writer-of-stripes-cannot-rewrite-its-own.md) |
| A program with a read-only mapping is killed by `SIGBUS` when another client changes one byte, if its mount has the file open for writing, however idly. | no | open |
| A mount that reads and appends to a log keeps its lease while idle. If it is paused, others' appends wait 20 s, and fail under a shorter `--timeout`. | no | open |
| A write past a quota is told only at `close` if the file is a colleague's, or if a copy or another client has used the room in the last 10 s. | yes | open |

The log's lease also costs speed. Three mounts that each ran `tail -f` and an appender wrote 326 lines in 25 s, and 2,333 before. Beside one such mount, another's `open` or `>>` took up to 3.8 s, and 0.7 s before.
And after a `touch` of an older file under `run --mount`, a later source's `.pyc` is stale once it has committed, as the guide's rule for times implies.

## What it ran

- `like_a_disk.py` on new seeds: 600 sequences on one mount, 240 on two, and 300 under `run --mount`. All were alike.
- The recorder and judge of the promises, with the mounts' clients, for 198 s with 67 faults and 45,327 operations. M4 held, over 7,231 rereads.
  Twice in 75, a log's follower got other bytes than were saved, each time while a namenode was killed or cut off. That may be the first find, or a lease that was lost; it was not traced.
  One read by a writable descriptor mixed two versions, and 9 sizes were those of a write under way. Both are known.
  A run of 102 s with no scenes of faults broke nothing, and nor did one of the earlier program, for 104 s with 48 faults.
- On two mounts, with nothing wrong: four SQLite writers and readers, git, rsync, samtools, `tail -F` across a truncation, a counter and a ledger under a lock file, 30 changes by another client beside a reader and a writer, and writers whose rights had been taken away.
- After the two mends: 142 of the mount's tests, the recorder for 126 s with 54 faults (M4 held, and so did all 44 followers), and four stresses of 40 s with namenodes paused in turn, in which about 11,000 reads were all right.

It did not try many waiters, recalls of many files, `--all-users`, a mount without root, or the times of tasks and scripts.
