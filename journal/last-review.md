# Reviewing the last changes

The program's changes from `197fb5f` to `f6d2868` were read by someone who wrote none of them, as they landed, looking for lost data, wrong answers and hangs. The same
reader first followed a write and a task through the code, against [ARCHITECTURE.md](../ARCHITECTURE.md). That reader's own mends, named below, had no second reader. The mount, the benchmarks and
Python had [a review of their own](edges-review.md).

## The two paths

Five words each named two things on those paths. The rarer use was renamed, in `f74026e`:

| word | stays | became |
|---|---|---|
| turn | a reservation of rows | a report's *cue* |
| ledger | a durable record | a datanode's *outbox*, which is not durable |
| losses | lost conflicts | the keeper's *bad copies* |
| lane | a queue on the way to a disk | a datanode's *intake* of fetches |
| view | the members that vote | the client's *outside* of any transaction |

`View` still also means rows as one reader sees them, and some private types share a name across crates; ARCHITECTURE.md says so of the two
that a reader meets. A search for repeated runs of six lines found two short ones that were the same to the letter. A search for
public items that only tests use found three, of which the store's backward scan has gone. We found no hand-written code that a library should replace.

## What was found

| bug | cause | mended by |
|---|---|---|
| **One job could stop every worker**, with `pactfs stat --timeout '18446744073709551615s 1000ms' /` | The library that parses times panics on that sum. It had only ever ended the command; with the courier, flags are parsed in the worker | refusing such times (`defaca2`). The panic was reproduced in the command, not in a worker |
| A task that emptied `PACTFS_TXN` could be made to hand its files to another account | An empty path is an abstract socket, at which anyone may listen, and a courier does as it is ordered | not dialing it (`defaca2`). By reading |
| A datanode's files could be read by every account, in a folder made by hand | See [first-use](first-use.md#the-second-trial) | `f5f5bb8` |

The lesson of the first is that moving code into a server turns each of its panics into an outage. The courier's commands are tested
against the whole program's, with some hostile flags. Once, at `cbb6f1e`, a task also ran 5,700 random command lines on a worker built with overflow
checks. 770 got past the flags, and none stopped it. That is not in the suite.

What we tried to break, and could not:

| change | why it holds |
|---|---|
| The sequencer's cache of extents | Two functions write all extents' rows, and both tell it. A commit that is taken back empties it, and it ends with the reign. Debug builds and the simulator compare each hit with a scan |
| Skipping batches in flight that cannot hold a key | Every write notes its position, and a collision only makes the bound later |
| Places before the pipeline | A holder waits only for the pipeline, and gives its place up at its first verdict |
| The client's cache of blocks, [since removed](block-cache.md) | It is asked only for blocks that the coordinator has just located for that reader, and a block never changes |
| A courier that falls back on the whole program | It does so only before stdin is touched or anything is printed, and an input without its end is never stored |
| Suspected workers | They change who runs what, and when. Wins and saved runs are still learnt only from commits |
| The log kept for an absent namenode | It only ever keeps more than the store needs, and nothing when space is short |
| The store's flush on four threads | Each thread has trees of its own in one redb transaction, and writes still reach the file under one lock. The simulator never runs this, so we ran its test on 60 more seeds at three times the size |
| Writing a flush back in pieces | The same fsync ends it, and an error from any piece stops the node |
| Sizes beside their inodes | Ids are self-delimiting, and only the audit scans that table |
| A wide sort's ranges in one pass | Split points ascend, and a test compares each range with the old search |

## What remains, by reading

- A namenode that restarts while another is away reads up to 4 GiB of log first, and writes wait for it.
- In a race between two mounts, an error that only a dead mount should give is excused if either was killed.

## Changed fault tests

| change | verdict |
|---|---|
| `a75bfa9`, `99c00c1`: `scripts/crowd` fails on any interrupted attempt, any task handed out again, any worker given up and any scheduler deposed | Stricter than before `7c2c3d2`, so [that weakening](speed-review.md#changed-fault-tests) is undone. It also shows that a real loss would be seen. A stand-in for a suspect's attempt counts as a task handed out again; a suspicion that starts nothing passes |
| `6d7a21c`: a mount's error is excused only for what was done to that very mount | Stricter than `3627254`, and than the rule before it, which excused any error while any mount was broken. It newly excuses one thing, as it must: a later call on a mount that the harness has killed, if it fails as a dead mount's calls do |
| `6d7a21c`, `15d1ca1`: patches of shared files, locks, mappings, `sendfile` and Python join the fault check's load | Added, with their own rules; nothing was taken away. A seed now tells another story |
| `2714ead`: three scripted tests of silent workers moved to `silence.rs` | Two are as strict, and stand-ins must now start within 1.3 s instead of 2. The other tested the rule for a crush, which is gone, and two tests of the new rule replace it |
| `9e35912`, `cbb6f1e`: log is kept for an absent namenode | The first quietly spared the replica's tests their checkpoints, by mending the cause. Another reader noticed, and the second has them fetch checkpoints again |
| `6419303`: the fault check's tasks use the courier's commands | Added, with its own rule |
| `d67859a`: the fault check audits its first folder once its writers have finished, while its table is still patched | Stricter than since `6d7a21c`, where the patchers could put that audit off until the end. The last audit still reads the table |
| `89991e8`: half of the simulator's seeds have one place in the pipeline | No check is changed, but in those seeds transactions of one request cannot race each other. So we planted ten mutants again at `f6d2868`. Nine failed within 14 seeds, and `commit_after_session_end` at seed 1,502. The other 44 were not run |
| `2714ead` again, by a further reader: the crush's test also showed that *many* silent workers are given up in the end | **That had been lost**, and a test now holds it again. Its limit is 31 s and not 11, which is the new rule; such workers must be suspected within 3 s |
| `2a9959b`: a test of fragmented ranges renews its session on a second thread | More lenient in timing, with the same workload and assertions. It injects no fault |
| The store's power-cut disk counts pages that are written back | As strict: that makes nothing durable, and seeds and crash points are the same |
| `8561955`: the night and the storm check more of their outputs | Stricter |
