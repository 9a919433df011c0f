# The fault check: what ran, and what it found

[docs/promises.md](../docs/promises.md) says what `faults/` checks and how. It was written without reading the system's
code, from the design, the interface, `--help`, the documents and the nodes' logs. Its limits were set before its first
run and have not changed.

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

**The hour and the half hour came after the fix for the bug below, but not after every fix.** Block compression and
mends to the jobs, the namenode and the datanode landed later, and have had only the shorter runs. Both long runs are due
again.

The 13 machines were virtual: a core for each of 3 namenodes, 2 arbiters with schedulers, 5 datanodes and 2 workers, and 3
cores for the clients. Their power cuts dropped all that had not been synced. Their faults came one after another.
Overlapping faults, aimed ones and corrupt bytes ran only on one machine.

## Bugs

**A client that woke after its transaction had expired never answered.** It had been paused for 30 s after a flush. Its
next request got no reply in 150 s, nor did the abort after that. The simulator had found the same minutes earlier, and
[has the cause](simulator.md): the request went back into a queue that only the transaction's first end emptied.
`69a0164` mends it. With 120 sleepers, `81c5334` hung in 73 transactions of 626, and `f6a3cf8` in none of 360. The case is
the second fault run in `scripts/test`, which fails on `81c5334`.

We first tried to reproduce it on a newer build without knowing of the fix, failed, and suspected the harness. Reproduce
on the binary that failed.

**Not a bug:** in one run a paused client died of SIGHUP, just as the shell that had started the harness in the
background ended. A paused `sleep` started in the same way dies too. Start long runs with `setsid`.

## Stalls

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

The patches in `faults/planted` were written by someone who knows the code; we read only their two-line summaries.
`faults/plant` gave each the ordinary mix of faults for up to 3 minutes, with seed 1, at `678df19`. All seven were found.

| planted bug | reported as |
|---|---|
| 1. The coordinator acknowledges on its own vote | `durable` 299 times, `serializable`, `jobs` |
| 2. A commit is not validated against batches in flight | `serializable` 10 times |
| 3. A new transaction shares a recent snapshot | `fresh` 503 times, `serializable`, `jobs` |
| 4. A lone namenode forms a view | `durable`, `serializable`, `fresh`, `outcome`, `reclaim`, `progress` |
| 5. An output is published part by part | `jobs` 56 times |
| 6. A new coordinator frees the blocks of transactions not yet resumed | `durable` 12 times, `serializable` |
| 7. A namenode rejoins without catching up | `replicas` only, which rests on `fsck` |

Two more were planted from outside, by preloading a library. With `fsync` doing nothing, a power cut on one machine lost
acknowledged commits, so those power cuts are real. With datanodes unable to unlink or punch holes, `reclaim` failed.
No planted bug set off `stale`, `bytes` or `repair`: only the hand-made histories in `faults/tests` show that those can fail.

## What we got wrong, and what is missing

- **The first jobs never used the workers' shuffle.** Every map had a side effect, and such a map's run is stored in the
  filesystem. Reading [shuffle.md](shuffle.md) showed it. The runs on `7aa4e64` and later have maps without one; seeds
  317-319 fell back 38 times. Two of those three had only faults of workers, schedulers, all nodes, and partitions.
- **One sleeper was too few.** A failover renews every lease, and failovers are frequent here, so most sleepers commit.
  There are now twelve.
- A broken system took over ten minutes to wind down, trying each unreadable folder in turn. It now stops at the first.
- Every client that faults can reach also writes, so it may leave a deposed coordinator before that could answer a read
  wrongly. A bug in the confirming of reads has not been planted, and might be missed.
- The load is modest: 65 to 155 transactions a second, with bursts at each fault, and some 1,200 files. Recovery at the
  target's size is not tested here.
- On one machine only the wall clock jumps, and a power cut never tears a write.
