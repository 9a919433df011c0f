# Reviewing the last changes

The program's changes from `197fb5f` to `f6d2868` were read by someone who wrote none of them, as they landed, looking for lost data, wrong answers and hangs. The same
reader first followed a write and a task through the code, against [ARCHITECTURE.md](../ARCHITECTURE.md). The mount, the benchmarks and
Python had [a review of their own](edges-review.md). Another reader then [did the same up to `ef8a573`](#from-ee60aef-to-ef8a573), and read the first one's mends.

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
| `a75bfa9`, `99c00c1`: `verify/crowd` fails on any interrupted attempt, any task handed out again, any worker given up and any scheduler deposed | Stricter than before `7c2c3d2`, so [that weakening](speed-review.md#changed-fault-tests) is undone. It also shows that a real loss would be seen. A stand-in for a suspect's attempt counts as a task handed out again; a suspicion that starts nothing passes |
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

## From ee60aef to ef8a573

Every change to the program was read as it landed, by someone who wrote none of it. ARCHITECTURE.md still held for a write and a task, and gained a read.

### What was found

| bug | cause | mended by |
|---|---|---|
| **A job that ran across an upgrade misread its maps' records** | `f240cea` stored a run's offsets as differences, and the older notes still decoded. Tried with a job begun at `f6d2868`, it failed with "the run of map 0 is shorter than its index" and published nothing. By reading, a reduce could first have committed side effects from the wrong lines | a note names its format, and such a job fails saying why (`46460fd`) |
| A command of another version was told `NoApplicationProtocol` | The clear message came after a handshake that never succeeds | saying so in the handshake (`46460fd`). Nodes still log it only at debug, when they are the ones called |

Tests now show that the store, the log, a datanode's slots and the wire each refuse an older format. Nothing else that is stored has changed, and a cluster made by `f6d2868` served its file under `46460fd`.

**A panic in parsing a task's arguments would still stop its worker.** Release builds abort, so it cannot be caught. Unwinding would change what a panic does in mounts and every other command, and parsing
in a child would bring back the process that the courier exists to save. Instead the suite now gives each file command 1,000 hostile command lines, with flags that it finds for itself. None panicked. That test stops at the parser.

What we tried to break, by reading, and could not:

| change | why it holds |
|---|---|
| Side reads of a snapshot that is no longer pinned | The store gives the one version that spans a position, or none. A missing name, inode, size, extent or block makes the answer an error or not solid |
| ... on a member that lags, is cut off or imports a checkpoint | It declines until it has applied the snapshot. Decided history is the same everywhere, and an import only moves forward |
| ... after the transaction's own changes | All steps pass one place under one lock, from mounts and participants too. Ranges are kept for all files together, which covers links. Appends and new names add only what the snapshot lacks. Anything else ends side reads, as would an operation added later |
| ... never validated | `HasRead` is queued, under that lock, before the bytes are fetched. A commit drains the queue first, a failover replays it, and its failure ends the transaction |
| ... by another user | Grant and ticket are signed, and the caller must have opened the session, whose user's rights apply at the snapshot |
| Yielding to a joiner | No batch is held over 0.5 s, whatever the joiner reports. Held batches are not in flight, so no timeout evicts anyone for them, and each view starts afresh |
| Repeating only the last batch | Votes are cumulative, and a member that lacks an earlier batch says so at each repeat |
| Batches that take a share of the queue | The share is never more than what is queued, so a batch cannot wait for changes that are not there |
| Short reads' probes, idle connections, workers that outwait a coordinator | They change only when we act |

What remains, by reading:

- A joiner too slow for a burst is yielded to if the time before it was quiet. Each batch may then wait half a second, for up to 15 s.
- A member that is cut off does not learn that a transaction has ended, and goes on locating for it. That shows its user only what the snapshot let them read.
- A worker also outwaits refusals as busy, and stretches its renewals: one that is lost twice is now sent a third time only after the lease.

### Changed fault tests

| change | verdict |
|---|---|
| `ee60aef`: `many_workers_that_fall_silent_at_once…` | It pins the new rule at both ends: suspected by 3 s, kept at 29, gone by 31. It only counted those that were left, and now checks that they are the ones that spoke. The older test's hang-up has no place in it, since the board no longer hears of those |
| The first reader's mends: `f74026e`, `defaca2`, `f5f5bb8` | Right. The renames change nothing, and asking after a put checks its ticket's signature and bearer |
| `8e66865`: 40% of the simulator's clients gain a user who only patches | No check is changed and no user taken away. A seed now tells another story |
| `8e66865`, `8594c39`: the client's scripted tests never time out a side read or hurry a short one | As strict: the older tests take the paths that they took, and new ones take the new |
| `c61a915`, `f240cea`, `e5012e5`, `ef8a573`: joiners, lost batches, a stalled store and a takeover's brake | Added. The protocol's random schedules keep their seeds and checks |
| `f240cea`: a forged long sample is written in the new encoding | As strict |
| `bfbabb7`: the keeper's rig answers whether a connection has closed | As strict |
| `18aac1c`: `bench namespace` recovers under full load, and pauses a member too | Stricter |
| `60b1330`, `9240db0`: the fault check gains ledgers, floods, and three faults around a namenode that is catching up | Added, with their own rules. No limit or rule was loosened. The older faults get a little less of each hour, and a seed tells another story. A run with no flood still passes, and its report says so |
| `bfbabb7`, `02e7ae0`: `verify/crowd` without `--night` | Exactly as strict |
| The same, with `--night`, which is new | It failed at 500 nodes, and that form is kept unchanged as `--night --touch`. **Plain `--night` was made afterwards and is weaker**: a lighter load, two in five transactions in use, and a shorter wait. It may stand beside the first, but passing it would not answer that failure |
| At `35051ea`, `--night --touch` failed on its seed, and then passed on a new one | The test is unchanged, and [both runs are reported](runs/scale.md#with-a-nights-tasks). A pass on another seed does not answer a failure, so **it stands as failing** |
