# Independent tests of 0.4.0, and of its first fixes

Three independent tests of `caa620de` found 35 bugs that no list had: 5 in the core, 17 in the clients and 13 in the operator's tools. Each area's fixes then had a test of their own,
and so did most mends of what those found. [The bugs](../bugs/README.md) has each find. What is open is in [the README](../../README.md#open-bugs).

| fixes | finds, and how many the fixes had caused, in each round |
|---|---|
| transactions and blocks | 7 (1), then none |
| batch scripts and jobs | 16 (7), 10 (4), 5 (4) |
| the mount | 12 (4), 13 (9), 2 (1) |
| backups and moving data | 8 (5), 5 (2), then none |
| commands, Python, Snakemake and Spark | 14 (7), 9 (5) |

So about half of those finds came from fixes. A lock on folders caused five, and was undone.

## Mends that have had no independent test

`4c799635` (Python, Snakemake and Spark), `12409c9b` (jobs), `a7e0b0c1` (`srun`) and `df0f8d60` (SQLite's unlocks).
The second round did not try the mends for paused holders of a coded block, appends to a deep file, or `txn list` through a failover.
Several tests that came with mends were never run on the unfixed code, though the scripts that found those bugs were.

## The night

`pactfs bench night --troubled`, built with the profile `quick`, ran alternately on an idle machine of 32 cores, with a new seed each time. All 40 outputs were right in every run.

| program | seconds | median | longest write stall, s |
|---|---|---|---|
| `caa620de` | 11.1, 10.2, 11.4 | 11.1 | 0.53, 0.28, 0.68 |
| `1e4fb2b5`, with the first fixes | 14.5, 13.7, 9.4 | 13.7 | 1.21, 1.51, 0.49 |
| `caa620de` | 11.6, 10.1, 11.4, 9.6, 11.1 | 11.1 | 0.55, 0.55, 0.72, 0.30, 0.66 |
| `af241e2a` | 13.5, 9.6, 14.7, 12.9, 10.6 | 12.9 | 1.40, 0.56, 1.02, 1.13, 0.79 |

That is 16% slower for 3% more CPU, and the longest stall has about doubled. We did not find out which fix costs that. Two candidates wait for the disk:
an attempt's `syncfs` before it commits, and a restarted namenode's empty cache.

## Other checks

- `verify/upgrade` passed from `caa620de` to a debug build of `ac3feb22`, with no attempt lost.
- The seeds 18201 and 18202, and the long runs of both recorders, have not been repeated.

## Leads with no script

Many of these [have since been followed](fixes-for-0.6.0.md).

- Through fsspec's `filecache`, two writers of one path store a mix of their bytes, a read and rewrite stores an empty file, and a failed `cache.transaction` commits. `caa620de` does so too.
- `DirFileSystem.transaction` is not atomic. A Python appender's `truncate` cut off another client's append.
- A job that made a folder and set its mode to 600 cannot be resumed. That is new.
- An unlock on a mount probably succeeds after another client has replaced the written file.
- `job submit` checks that its script's run lasts only just before it is sent. Large arrays can push others' entries out of `sacct`.
- A losing attempt's line can still be lost in a takeover (J24). A task's wait for its own uncommitted blocks still has a limit (J30).
- redb can shrink its file, though the disk reserve assumes that it never does.
- A worker with a read-only scratch disk ended scripts as `NODE_FAIL`, and `status` did not name it.
- `snapshot diff` fails below a link that loops.
- Full disks shed nothing in 5 of 67 runs of one script. It did not recur in 56 more. Three faults of that script or plain waits can give the same signs, and which it was is not known.
- `pactfs run` commits if its script ignores a `pactfs cat` that exited 1 on damage. No document promises otherwise, but tasks, batch scripts and `run --mount` now fail.
- Two bounds of the simulator's model of staleness were loosened with the rule that they model.
