# The night on 500 separate machines

[Earlier runs](five-hundred-nodes.md) had 500 nodes on 250 machines. These answer [the questions that were left](thousand-nodes.md#questions-for-separate-machines).

## What we ran on

We could have 500 virtual machines at most. So 494 had one core, a datanode and a worker, in 16 racks. Three namenodes had 8 cores each, two schedulers 4, and the benchmark 8.
All traffic goes through a tunnel that uses each machine's own cores. At this size the first packet to a peer after half a minute's silence is delayed, sometimes for seconds.
There were two such clusters, A and B, whose machines differed. Every output of every night was checked, and was right.

## The same work for each machine

Quiet nights, with 1 MiB blocks and 2 slots. On 494 machines that is 92,526 tasks and 77 GiB. The eight machines were among the 494. Each pair is seeds 4801 and 4802, with builds of the profile `quick`.

| cluster | program | on 8, s | on 494, s | each machine's work | commit p99, ms | analysts' p99, ms | small jobs' p99, s |
|---|---|---|---|---|---|---|---|
| A | 0.3.0 | 11.9, 10.4 | 38.6, 35.6 | 30% | 407, 225 | 182, 108 | 4.7, 2.2 |
| A | 0.3.0, 12 slots, another seed | | 46.1 | | 396 | 276 | 4.2 |
| B | 0.3.0 | | 28.4, 35.5 | | 271, 263 | 94, 113 | 1.6, 2.3 |
| B | `63d28d10` | 10.3, 9.2 | 28.1, 23.4 | **38%** | 314, 227 | 131, 113 | 3.2, 2.9 |

**The goal of 70% is missed.** On B the new program gained 1% in one pair and 34% in the other, and its small jobs were slower. It ran first, and not alternately.
It has both changes below, and cheaper commits too, so neither change has a time of its own.

## What holds it back

1. **Patch tasks take two thirds of the slots' time.** Each makes 64 round trips in a row, and holds its slot for 510 to 670 ms to use 11 ms of CPU. On 8 machines the cache of hot files serves most reads, and that is 170 to 210 ms.
   At those times the patch tasks alone fill all slots for 8 to 11 s.
2. **The coordinator's machine is out of packets.** It took 56,000 to 84,000 segments a second, counted on both sides of its tunnel. On A its host took 1.3 to 2.3 of its 8 cores.
   By the clock the sequencer needed 0.14 to 0.28 ms for each task, which is 12 to 25 s of a night. Its profile was flat.

So 70%, or 14 s, needs both a read in one round trip and a sequencer that validates files side by side. Tasks of a minute would use under a tenth of either.

## Runs piled up on a few workers

In one night on A the last 11 s had fewer than 150 tasks running. A sort's maps take 27 ms, and a slot that comes free goes back to the job that has just lost it. So one worker made 254 MiB of that job's runs, and all its reduces waited for that one link.
We had built [crews](../crates/jobs/scheduler/src/policy/crew.rs) to bound connections, and had not thought of bytes.

A worker that has made over 16 MiB of a job's runs, and over twice its share, is now *laden*. A test of the board has 200 workers, and 4,000 quick maps of 1 MiB among slow tasks:

| rule | MiB on the fullest worker |
|---|---|
| a laden worker counts as a stranger | 245 |
| and a job with any such worker may always recruit | 231 |
| **and it gives way until others have half as many slots again, where a stranger does so until a quarter** | **46** |

With one threshold the job sat on it, and took back each slot that it freed. With two it trades laden slots for fresh ones. Never using a laden worker could leave a job with no slot for hours, behind long tasks.

## Idle connections were probed every second

A storage machine with nothing to do took up to 1,900 segments a second, against 40 before its first job. The benchmark's machine went from 23,000 to 49,000 under a steady load, as its analysts gathered connections.
Each dialled connection sent a keepalive probe each second, to find cuts. It now does so only while a call waits. We did not count the segments again under the same load.

## The customer's 6,000 tasks

Each map is held for 31 s, with its transaction open, on 12 slots. The coordinator is killed after 10 s, and a rack of 31 machines is cut off for good after 17 to 22 s.

| cluster | program, blocks | seconds | commit p99, ms | longest stall, s | analysts' p99, ms | small jobs' p99, s |
|---|---|---|---|---|---|---|
| guard | | | | 2 | 100 | 5 |
| A | 0.3.0, 1 MiB | 55.6 | 57 | 0.99 | **348** | 1.8 |
| B | `63d28d10`, 64 MiB | 52.7 | 38 | 0.49 | 68 | 0.83 |

Attempts were interrupted only by the loss of their workers: 342 and 317. No block was short of a copy at the end. We did not wait for orphans to go. On A, two quiet nights of 6,000 short tasks took 5.4 and 4.7 s, within the same guards.

## One reference for every machine

Each task reads one new file of 256 MiB, in 64 MiB blocks, with `pactfs cat`. On B one task took 1.7 s, and 48 took 5.9 s. **Of 494, only 58 had ended after 105 s.**
Five holders were sending 40 to 120 MB/s, and hardly any reader was passing ranges on. Readers that had waited 5 s for a turn went to the holders instead, which made every turn slower.

After [a mend](crowds.md#it-collapsed-on-494-real-machines), on a third cluster, one task took 1.9 s, 48 took 9.2 s, and **494 took 80 s**. All had the right bytes. That is 1.7 GB/s in all, and 2% of what the links could carry.
A sampled reader was nine tenths idle, and its traffic came in bursts. We suspect that one holder cannot hand out turns fast enough, but did not watch one. The mend may also have slowed the 48.

A night of 1,206 tasks in 64 MiB blocks, each of whose maps also read and checked one reference of 64 MiB, took 25 s there. Commit p99 was 20 ms, the longest stall 0.21 s, analysts' p99 35 ms, and small jobs' 0.31 s.
We did not try 1,000 machines, since we could not have them, and 500 miss the goal.
