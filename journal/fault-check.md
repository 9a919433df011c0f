# The fault check: what ran, and what it found

[docs/internals/fault-check.md](../docs/internals/fault-check.md) says what `verify/faults/` checks and how. It was written without reading the system's
code, from the design, the interface, `--help`, the documents and the nodes' logs; only [the last additions](#side-reads-and-catching-up) were aimed by reading some. Its limits were set before their first
runs and have not changed; the one rule that has is [below](#when-a-mount-may-fail). The last two runs of that time are [among the runs](runs/fault-check.md).

## The last check

These runs were made by an independent checker, on one shared machine of 32 cores, with release builds and without the Python client.

| commit | seed | minutes of faults | faults | transactions | result |
|---|---|---|---|---|---|
| `36be254`, with racks | 6001 | 8.3, of a run of 10 | 62, and 5 interludes | 101,869 | held |
| `36be254` | 5003, which had broken `waits` and `reclaim` | 6.0 | 57, and 3 interludes | 52,728 | held |
| `1d91d16`, with racks | 6002 | 3.8 | 38, and 3 interludes | 35,947 | **`waits` broken 7 times, and `conflicts` once** |
| `9a005d0`, with racks | 6002 | 3.6 | 37, and 3 interludes | 37,667 | held |
| before `9a005d0`, only full disks, kills and cut links of namenodes | 6003 | 2.1 | 29 | 22,655 | **`waits` broken 94 times, and `conflicts` 3 times** |
| `9a005d0`, the same faults | 6003 | 2.1 | 29 | 23,225 | **`waits` broken 22 times** |
| `05537ec`, the same faults | 6003 | 2.0 | 29 | 29,618 | held |
| `d93276d`, the same faults | 6003 | 2.0 | 29 | 30,819 | held |
| `d93276d`, with racks | 6002 | 3.8 | 37, and 3 interludes | 44,785 | held |

The last three were run by the author of the mend, not by the independent checker. They used the same faults and rules, but for one that was added: the probe must also write within 30 s of the end of each interlude.

In seed 6002 one namenode's disk was full while a link of another was cut. For two seconds writes were refused with `no_space`, where they should have waited.
The [reserve](disk-reserve.md) went by the second roomiest namenode that answered, and with one silent that was the full one. In the same seconds two attempts
were left out of a job's timeline, whose lines are dropped when there is no room, so the check counted 18 lost conflicts where the job had counted 20.
`9a005d0` made the reserve go by the roomiest while a member is silent.

Seed 6003 still failed after that. All 22 errors were `ENOSPC` on a mount, and all fell in two spells, of a second or two each, in which two of the three namenodes' disks were full.
The reserve refused writes then by design, and `waits` allows no such error. We kept the rule and changed the design: since `05537ec` [a shortage is waited out](disk-reserve.md),
and a timeline keeps its lines meanwhile. After it the simulator failed none of 1,500 seeds, nor of 1,000 with jobs, on `3a7b083`.

The simulator failed none of 5,000 new seeds on each of `36be254` and `1d91d16`, nor of 2,000 with jobs on the first.

Running the whole suite again and again found two bugs, each as a test that failed only sometimes.

- **`pactfs run` could miss why its transaction had ended**, and so not retry a conflict. It stops its command when the transaction is doomed, and could hear of the
  command's death first. With a pause of 0.1 s put between the two, two tests failed before the mend and none after.
- **Taking a removed tree apart could fill the namenodes' disks for good.** [The reserve's entry](disk-reserve.md) has the runs.

Each of the two now has a unit test that fails every time without its mend.

## What ran

| where | commit | minutes | faults | transactions | jobs | result |
|---|---|---|---|---|---|---|
| one machine, seed 1 | `81c5334` | 0.7 | 15 | 5,305 | 57 | held |
| one machine, seed 2 | `81c5334` | 5.9 | 81 | 38,136 | 419 | **a client hung**; see below |
| one machine, seed 3 | `f6a3cf8` | 8.0 | 130 | 31,734 | 323 | **a client died**, through no fault of pactfs; see below |
| **13 machines** | `f6a3cf8` | **30.1** | 131 | 238,986 | 1,994 | held |
| **one machine**, seed 100 | `ac88270` | **60.1** | **853** | 320,647 | 3,450 | held |
| one machine, seeds 213-216 | `ae76cb7` | 4 x 18 | 1,126 | 624,913 | 5,555 | held |
| one machine, seeds 317-319 | `7aa4e64` | 3 x 9 | 434 | 236,530 | 2,138 | held |
| 13 machines | `7aa4e64` | 8.7 | 41 | 80,576 | 707 | held |
| one machine, seed 401 | `0c9ccf8` | 11.2 | 160 | 63,998 | 957 | held |
| one machine, seed 1255 | `7108d98` | 15.0 | 202 | 93,686 | 1,352 | held |
| one machine, seed 2001 | `d27caea` | 15.1 | 212 | 85,285 | 1,075 | held |
| *From here on with mounts, named snapshots, four workers, and the outcomes of readers* | | | | | | |
| seeds 2002-2004, chosen faults | `d27caea` | 5.6 | 77 | 42,091 | 328 | **five bugs** |
| seed 2005 | `91fd898` | 9.1 | 121 | 61,598 | 644 | the mount's four again, and **`EIO` at a failover** |
| seeds 2006, 2007 | `3e08aec` | 13.1 | 199 | 87,184 | 1,046 | `EIO` at a failover, once |
| seed 2008 | `7e60e10` | 8.0 | 124 | 59,757 | 724 | held |
| seed 2009; and 2010, with chosen faults and `sendfile` for `read` | `f04ae25` | 12.3 | 183 | 88,860 | 1,120 | held |
| seed 2011 | `2457b08` | 9.0 | 133 | 70,725 | 861 | **a false `no_space`** |
| seeds 2012-2015, chosen faults | `2457b08`, `3627254` | 12.1 | 176 | 92,243 | 1,138 | held |
| **one machine**, seed 3001 | **`799c8c8`** | **60.4** | **879** | 504,720 | 6,694 | held |
| 15 machines, seed 3101 | `799c8c8` | 9.7 | | 41,181 | 398 | [spoilt](#a-spoilt-run) |
| **15 machines**, seed 3102 | **`799c8c8`** | **30.0** | 127 | 303,417 | 3,133 | held |
| *From here on with tables, Python, locks, mappings and `sendfile`* | | | | | | |
| seeds 4001-4003, two with chosen faults | `197fb5f` | 12.2 | 189 | 91,354 | 946 | held, and [missed a bug](#what-we-got-wrong-and-what-is-missing) |
| seed 4004 | `99628b7` | 8.2 | 104 | 74,495 | 739 | held |
| seeds 4005, 4006 | `39889a8` | 10.5 | 149 | 99,544 | 970 | held |
| seed 4007; and 4008, with chosen faults and enough log to need checkpoints | `c363d1f` | 12.9 | 163 | 101,312 | 1,004 | held |
| seed 4009 | `4fa02ba` | 6.0 | 72 | 60,478 | 574 | held |
| seed 4100 | `8ca6622` | 4.2 | 44 | 46,718 | 453 | [stopped](#what-we-got-wrong-and-what-is-missing), since the program changed |
| **one machine**, seed 4101 | **`f6d2868`** | **59.8** | **754** | 470,345 | 4,853 | held |
| **15 machines**, seed 4102 | **`f6d2868`** | **30.5** | 125 | 383,574 | 2,796 | held |
| *From here on with ledgers, and a namenode that catches up in fits* | | | | | | |
| seed 4200, to try the new load | `f6d2868` | 0.7 | 12 | 5,099 | 67 | held |
| seed 4201; and 4202, with chosen faults | `8e66865` | 13.2 | 155 | 65,577 | 856 | held |
| seed 4203; and 4204, with chosen faults | `4ef7636` | 17.3 | 230 | 85,823 | 1,087 | held |
| seeds 4210, 4216, 4217, in builds that counted side reads | `8e66865`, `4ef7636` | 5.6 | 50 | 36,624 | 448 | held |
| seed 4205; and 4218, with floods alone | `b0c4f28` | 10.1 | 106 | 54,032 | 542 | held |
| **one machine**, seed 4301 | **`ef8a573`** | **59.5** | **705** | 388,535 | 4,520 | held |
| **13 machines**, seed 4302 | **`ef8a573`** | **30.0** | 131 | 345,180 | 2,376 | [8 complaints, from a gap in the record](#a-record-with-a-gap) |

The 13 machines were virtual: a core for each of 3 namenodes, 2 arbiters with schedulers, 5 datanodes and 2 workers, and 3
cores for the clients. Their power cuts dropped all that had not been synced. Their faults came one after another.
Overlapping faults, aimed ones and corrupt bytes ran only on one machine.
The 15 had two more workers, and 6 or 8 cores for the clients. The last 13 had 4 datanodes, 3 workers, and 5 cores for the clients.

### A record with a gap

The last run on separate machines was nearly out of time, so we copied its record while the final audits still ran, and then its last 3,000
lines. We gave the machines up before seeing that the two parts did not meet. The 5.1 s between them came over five minutes after the last fault,
and held the audits of folders 362 to 366. Those committed at the first try, since the numbers of the transactions on either side leave room for just five, but what they read is lost.

**`verify/faults/check` fails that record**: `durable` 3 times, `fresh` once, `serializable` 4 times. All eight are about sheets in those folders.
Only an audit shows the last entries of a sheet's log. Without them the check cannot replay the last writes, and takes a read of a
range that they left alone for a read that missed them. We added those entries in the order of their acknowledgments, and judged all transactions again: every
read matched, and no complaint was left. So the record shows no broken promise, and does not show that the last writes to 5 folders of 380 survived.
The audits of the other 375, `fsck` and the emptied disks are in it. No rule was changed, and no machine time was left to run it again. Copy a record whole, after its `end`.

Two things were changed by hand during that run. After its first ten minutes a namenode's disk could be lost while blocks were still
being copied, since waiting for the whole cluster had left two such faults out. And the workers' machines were given up once the last job had ended.

### A spoilt run

In the first ten minutes on 15 machines writes stopped for minutes, and `status` said that a namenode was missing. It was.
Our script had skipped many restarts after power cuts: those starts left no line in the nodes' logs. It looked a node up by its
old process id, which we take to have been the dead process, not yet reaped. Waiting for a missing namenode is what pactfs
promises, and writes resumed once that was started. The record shows no broken promise, but without its faults and disks it says
nothing of stalls or reclaim, so it does not count. The script was made to check each start, and the run began again with new seeds.

## Bugs

**A client that woke after its transaction had expired never answered.** It had been paused for 30 s after a flush. Its
next request got no reply in 150 s, nor did the abort after that. The simulator had found the same minutes earlier, and
[has the cause](simulator.md): the request went back into a queue that only the transaction's first end emptied.
`69a0164` mends it. With 120 sleepers, `81c5334` hung in 73 transactions of 626, and `f6a3cf8` in none of 360. The case is
the second fault run in `scripts/test`, which fails on `81c5334`.

We first tried to reproduce it on a newer build without knowing of the fix, failed, and suspected the harness. Reproduce
on the binary that failed.

The rest were found once the check used mounts. The causes are as their menders gave them. The first three were known, and
show that the check sees them.

| bug | cause | seen | mended |
|---|---|---|---|
| `fsync` succeeded, but a file's other name lacked the bytes | The mount decided that a removed file had died while another mount was linking it, and wrote on to a private copy. | 150 times in 9 minutes | `3cb97e7` |
| `stat` gave a size from just before a commit | The kernel answered from attributes that it had kept. | 49 times in 9 minutes | `3cb97e7` |
| `outcome` called a commit that only read `aborted` | It was acknowledged before it was recorded. | 105 answers in 2 minutes of failovers | `660d414` |
| **`stat` missed others' commits for seconds** | While a file had an unclosed append, its mount gave the size that it had known. | 50 times in 9 minutes | `3cb97e7` |
| **Renaming a folder failed with `ESTALE`** | Another client had moved it to another parent, and the mount showed the kernel one node in both places. | 35 times in 9 minutes | `96fd352` |
| **`EIO` at a failover** | A commit was refused because its file had gone. The new coordinator knew only that it was refused, and the mount made `EIO` of that. Only this check tests the mend. | 3 times in 25 minutes | `bcef336` |
| **`no_space`, with four datanodes nearly empty** | All had been down, and a full one was among the first two to return. Placement counted only those that were up. | once | `781670d` |

The last took an accident. A power cut brought back the ballast of an earlier full disk, whose removal the harness had not
synced, and we first reported that no disk was full. The removal is now synced, and the combination is a fault of its own:
in 40 s it breaks `waits` 164 times on `2457b08`, and never on `781670d`.

### An answer that made no sense

In seed 4301, transaction 50298 woke from its 30 s, which had seen several failovers, while the coordinator's links were cut one way. `outcome` had just called it open. Within 0.1 s an append failed with
`unavailable`: "the cluster gave an answer that makes no sense". It did not commit and nothing of it showed, so no rule was broken, but it should have gone on, or expired.
It is the only one in either of the last two runs, and those on `f6d2868` had none. We found it by reading the record's errors, and have not reproduced it.
A guess, from reading: a coordinator that is further on than a replaying client answers `Replay` with a later number, and the client accepts only an earlier one.

**That guess was right, and it is mended.** The test is `a_replay_skips_ahead_when_it_returns_to_a_coordinator_that_has_more_of_it`. The check had passed
over it because it allows `unavailable` after a fault, whatever the message says.

### Not a bug

In one run a paused client died of SIGHUP, just as the shell that had started the harness in the
background ended. A paused `sleep` started in the same way dies too. Start long runs with `setsid`.

## Stalls

These are from the first two long runs; [the last two](runs/fault-check.md) have their own.
The longest gap between two writes of a probe that tries every 40 ms, so about 0.1 s means none. The hour ran on a
shared machine, with a load of 50 to 120 on 32 cores when we looked, and with its disks in memory. The separate machines'
figures are from the 30 minutes, where most faults drew a node at random. Each is the worst of 1 to 16 tries.

| fault | one machine, s | separate machines, s |
|---|---|---|
| coordinator killed, or its power cut | 0.23 | |
| any one node's power cut | 0.23 | 0.62 |
| a namenode or the coordinator paused, briefly or for 30 s | 0.88 | 0.67, for two nodes drawn at random |
| a namenode or the coordinator cut off, both ways or one | 0.86 | 0.97 |
| a namenode's disk old, empty, corrupt or full | 0.63 | 0.11 |
| **the coordinator's disk stalled** | **5.16** | **5.25** |
| packets lost or delayed, up to 30% or 1 s on one machine | 3.62 | 1.72 |
| any one fault on a datanode, arbiter, scheduler, worker or client | 0.37 | |
| a clock jump | 0.13 | 0.16 |
| power cut on all nodes, for up to 1 s | 2.58 | 2.02 |
| between prepare and commit, or inside a view change; two nodes may be down for 2 s | 2.08 | |
| arbiter and namenode together, or a partition with no side that may go on | until healed | until healed |
| from any healing to the next write | 0.75 | 1.30 |

A stalled disk is the dearest single fault, because a replica counts as slow only when it is 5 s behind. In the other
runs, the longest wait after healing was 3.3 s, after a partition. One pause on separate machines stalled writes for
7.4 s: the script that looked for the coordinator had paused its successor too.

## That it can fail

The patches in `verify/faults/planted` were written by someone who knows the code; we read only their two-line summaries.
`verify/faults/plant` gave each the ordinary mix of faults for up to 3 minutes, with seed 1, at `678df19`. All seven were found.

| planted bug | reported as |
|---|---|
| 1. The coordinator acknowledges on its own vote | `durable` 299 times, `serializable`, `jobs` |
| 2. A commit is not validated against batches in flight | `serializable` 10 times |
| 3. A new transaction shares a recent snapshot | `fresh` 503 times, `serializable`, `jobs` |
| 4. A lone namenode forms a view | `durable`, `serializable`, `fresh`, `outcome`, `reclaim`, `progress` |
| 5. An output is published part by part | `jobs` 56 times |
| 6. A new coordinator frees the blocks of transactions not yet resumed | `durable` 12 times, `serializable` |
| 7. A namenode rejoins without catching up | `replicas` only, which rests on `fsck` |

Six more came with the newer promises. They had the ordinary mix too, for a minute at `f04ae25`, except as noted.

| planted bug | reported as |
|---|---|
| 8. `close` and `fsync` return before their commit | `mounts` 887 times, `fresh`, `durable`, `serializable`, `waits` |
| 9. The kernel keeps names and sizes for a second | `mounts` 82 times, `fresh`, `serializable` |
| 10. A mount's commit gives up after 0.3 s | `waits` 6 times |
| 11. A mounted transaction drops some writes | `durable`, `serializable`, `bytes`, once each |
| 12. A new coordinator does not pin named snapshots (3 minutes, `b5de08e`) | **missed at first**; then `snapshots` and `serializable`, twice each |
| 13. Runs that cannot be fetched are never saved (only cuts between workers, `f11b079`) | `progress` |

Number 12 was missed because snapshots lived for 12 s, and a new coordinator forgets nothing until the sleepers' leases have
run out. Some now live for minutes. `verify/faults/plant` had called it found, but the broken promise was the real `EIO` above:
read the report, not only the verdict.

Two more were planted from outside, by preloading a library. With `fsync` doing nothing, a power cut on one machine lost
acknowledged commits, so those power cuts are real. With datanodes unable to unlink or punch holes, `reclaim` failed.

None of those set off `stale` or `repair`, so four of the simulator's mutants were borrowed. Each had 1.5 minutes at `6d7a21c`.

| planted bug | reported as |
|---|---|
| An abort is answered without being recorded | `stale` 23 times, `outcome` |
| Repair makes no third copy | `repair` |
| A commit does not check the ranges that it read | `serializable` 232 times |
| A replay after a failover leaves out the reads | `serializable` 25 times |

The first needed one more fact in the record: that `txn abort` had exited 0. No planted bug sets off `apart`, or the races
with locks and shared mappings: only the hand-made histories in `verify/faults/tests` show that those can fail.

## Side reads, and catching up

Tables already made side reads, but few in each transaction, and never after a rename or a truncation. [Ledgers](../verify/faults/load/ledgers.py) do.
In a build that counted, 1.6 minutes of the whole load had 8,929 side reads answered, 47 declined by a member that was behind, and 16 by a namenode that was no member.
Five bugs went into one build of `8e66865`, each behind a switch, and each had 1.5 minutes of the ordinary mix (seeds 4211-4215).

| planted bug | reported as |
|---|---|
| The coordinator does not note side reads | `serializable` 52 times |
| A side read is made of bytes that the transaction has written | `serializable` 1,217 times |
| Side reads go on after a rename or truncation | `serializable` 20 times, `fresh`, `stale` |
| 14. A member ignores the snapshot | `serializable` 4 times, `mounts` |
| A member answers before it has applied the snapshot | `fresh` and `serializable`, **only once** |

**We failed twice to make the coordinator slow down for a namenode that is catching up.** Neither pausing that namenode over and over (14 tries) nor a slow
link (13, and dropped) did it: we take it that the load was too light. A flood of some 8,000 creates a second did, in one try of nine, and in one of the hour's 13. So that code
is barely reached here. One of those nine stalled writes for 8 s: it also crashed the coordinator while the other namenode was fetching a checkpoint, which left one whole namenode, and that must wait.
That is two faults, so before the fault was added to the list we made it one of its own, held to the limit after healing and not to that for a single fault.

## When a mount may fail

The first rule excused any error in work that overlapped the killing or long pause of any mount. That was wrong: a race keeps
the mounts that it began with, so its later calls on a dead one must fail. `3627254` mended that by excusing every error since the
race began, which was wider than need be. Since `6d7a21c` the record names each mount's process, and an early error is excused only

- if we had killed that very mount, and the error is one that the kernel gives for a dead mount; or
- if the work overlapped a pause of that very mount for its whole lease.

A second reader found this as strict as the first rule, but for calls on a dead mount. One looseness is left from the first: a race does
not know which side an error came from, so a live mount's `ENOTCONN` passes if the other was killed.

## Changed fault tests

Each was read by someone who did not write it. [speed-review.md](speed-review.md) has a second reading of the later ones.

| change | verdict |
|---|---|
| `f0eb7d4` restores `verify/crowd`, which `fe77ab6` had let outwait an unanswered `status` | Restored byte for byte. |
| `c5dbb39` restores the datanode's refusal of 9 bytes for a block of 10, which `309824f` had dropped | Restored word for word, and stricter: every cut of a true frame is refused too. The repair test's forged chunk now has a frame's headers, and its assertions are unchanged. A frame that is forged inside still earns a receipt; no test ever refused that. |
| `7aa4e64` checks the night's patched file cell by cell, not by one hash | As strict. Each cell's hash covers its number, the cells are counted, and the last read reaches past the end. Its test changes a bit, the length both ways, and the cells' order. |
| `660d414`: the simulator judges the outcomes of readers | Stricter. |
| `55f6234`: scheduler tests lose a run because its holder cannot save it | As strict. The assertions are the same, and the old cause has new tests. |
| `3cb97e7`: zeros in a growing file are looked for on every kernel; `fio` maps files only from Linux 6.6 | Stricter for the first. The second is looser before 6.6, where the mount now refuses shared mappings. |
| `a75bfa9`, `2714ead`, `99c00c1`: `verify/crowd` fails on any interrupted attempt, task handed out again, worker given up or scheduler deposed | Stricter than before `7c2c3d2`. It still fails on the counter of interruptions, from which nothing is taken back any more, and it proves that its logs would show a loss. Workload and timing are the same. What the scheduler calls lost has changed, though: a worker that is only suspected, or an order that never reached its worker, now interrupts nothing, and passes unless a task is started twice. |
| `2714ead`: the scheduler's tests of silence | As strict, for a new design. The silent worker's task must move in 1.3 s, not 2, and the paused scheduler is paused for longer. The test that late workers are given up within 11 s went with that rule; new ones demand a stand-in within 2 s, and giving up at 30 s. |
| `9e35912`: more log is kept for a namenode that is away | The assertions are unchanged, and the simulator keeps no more than before in half of its seeds. But the replica's cluster tests inherited the new default, so a killed or paused node no longer needed a checkpoint in them. `cbb6f1e` put that back as it had been, but for the one new test. |
| `f6d2868` removes two tests of the client's block cache | They went with the cache. |
| `f74026e`, `d86d01b`, `d07bceb` and others | Renames and added tests only. |

## What we got wrong, and what is missing

- **The first jobs never used the workers' shuffle.** Every map had a side effect, and such a map's run is stored in the
  filesystem. Reading [shuffle.md](shuffle.md) showed it. The runs on `7aa4e64` and later have maps without one; seeds
  317-319 fell back 38 times. Two of those three had only faults of workers, schedulers, all nodes, and partitions.
- **One sleeper was too few.** A failover renews every lease, and failovers are frequent here, so most sleepers commit.
  There are now twelve.
- A broken system took over ten minutes to wind down, trying each unreadable folder in turn. It now stops at the first.
- Every client that faults can reach also writes, so it may leave a deposed coordinator before that could answer a read
  wrongly. A bug in the confirming of reads has not been planted, and might be missed.
- But for floods, the load is modest: 65 to 210 transactions a second, with bursts at each fault, and some 1,200 files. Recovery at the
  target's size is not tested here.
- **Four workers are too few for the livelock of 484.** Before `55f6234`, cut links only slowed six jobs to 32 s, which passes.
  After it they took 7 to 11 s.
- **Reading a growing file by `sendfile` was not enough.** Seeds 4001-4003 ran 120 such races on a mount that could copy zeros, and saw
  none. Its mender found that it takes a file kept open, with a `chmod` or `stat` beside it. A race of that shape saw zeros in
  6 tries of 25 at `197fb5f`, and in none of 40 at `99628b7`.
- **A run of a few minutes never needs a checkpoint**, since all of its log is kept, and an empty disk catches up from that.
  Seed 4008 was given a bulk of long names first, and fetched 13. The last hour fetched 72, and the 15 machines 3.
- **A record that is cut short cannot be judged.** That of seed 4100 seemed to show lost writes, in sheets whose logs nobody had yet read
  in full. We replayed the three oldest with the unread writes in the order of their commits, and each matched. They showed a flaw of ours, though:
  patching the first folder's table all through the run had put off that folder's audit until the end. `d67859a` mends it.
- The mount's `ESTALE` on opening a file that keeps being replaced was known, and this check never met it.
- On one machine only the wall clock jumps, and a power cut never tears a write.
