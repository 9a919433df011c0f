# Full size, for release 0.8.0

## The questions

They need separate machines: loopback has no links to fill, no slow machines, and makes a message nearly free.

1. How long do the troubled, the quiet and the large night take, beside 0.7.0 on the same cluster?
2. Is a killed coordinator now [seen at once](a-nights-failover.md), and what do reduces wait for?
3. How far are the sort, all writing, one file for all and [the imports](cold-starts.md) from the limits of this cluster's own links?
4. Does a cluster of 0.7.0 with running jobs upgrade as the manual says, at full size?
5. What gives way at 1,000 nodes?

## The answers

**The troubled night takes 2.0 s and the quiet one 1.7, where 0.7.0 takes 5.2 and 4.1.** Those are medians, and meet their aims for seconds. Analysts still wait four or five times their guard in a troubled night.
The large night misses its aim by 0.8 s. The sort and all writing meet theirs, and the imports do in one run of two. One file for all does not.

The machines were laid out as for [the first table](full-size.md). The programs were 0.7.0 and `6c109326`, in the profile `quick`. That lacks the last review's three mends, and one to the mount's large reads.
Every answer was right, and every run is given. The run cost 274 core-hours.

The order was: three quiet nights, a large one and four troubled ones of 0.8.0; the same of 0.7.0, with three troubled ones; the upgrade; two quiet nights and a large one of 0.8.0.
Two more troubled nights were to follow, and did not start, since we had left too little time to make their input. So the troubled nights were not alternate.

| night | limit, s | aim | 0.7.0, s | 0.8.0, s | 0.8.0: commit p99, ms | longest stall, s | analysts' p99, ms | small jobs' p99, s |
|---|---|---|---|---|---|---|---|---|
| guards | | | | | 250, if quiet | 2 | 100 | 5 |
| troubled, seeds 8420 on | 0.9 | 2.5 | 5.2, 4.8, 8.9 | **2.9**, 1.7, 2.0, 2.1 | 669, 583, 600, 468 | 0.8, 0.7, 0.7, 0.6 | **532, 449, 432, 386** | 0.7 to 1.3 |
| quiet, seeds 8401 on | 0.6 | 2 | 5.4, 4.1, 3.5 | 1.7, 1.9, 1.7, 1.6, 1.8 | 51, 43, 40, 29, 125 | 0.1 to 0.2 | 50 to 52 | 0.2 to 0.5 |
| 93,633 tasks, seeds 8411 on | 9 | 18 | 33.7 | **18.8, 18.8** | 237, 200 | 0.4, 0.4 | **105, 109** | 2.1, 2.2 |

0.7.0's troubled nights stalled for 1.2 to 1.9 s, and their analysts' p99 was 819 to 1,207 ms. Its quiet nights' was 102 to 120.
The nights' limits are the first table's, and would be up to a quarter less with these links. Each program's faults came by the clock, at the marks of its own quiet night: for 0.8.0 at 0.26, 0.44, 0.56, 0.78 and 1.0 s.

| for each task | quiet | large | aim |
|---|---|---|---|
| calls to the coordinator | **1.17 to 1.22** | **1.09, 1.05** | 1 |
| calls to members | **1.01 to 1.25** | **1.18, 1.24** | 0.5 |
| calls to the scheduler | **1.22 to 1.27** | **1.24, 1.23** | 1.2 |
| the scheduler's CPU, µs | **173 to 226**; 0.7.0: 392 to 491 | **142, 149**; 0.7.0: 297 | 100 |
| the coordinator's CPU; its sequencer's time, µs | about 500; 50 | about 545; 85 | |

### The troubled night of 2.0 s, by phase

Columns give the second at which that share of the phase's workers had finished it. The clock begins about 0.2 s before the jobs were submitted.

| phase | attempts | first began | half | 90% | last | an attempt, ms: median | slowest 1% | its CPU | slot-seconds | the same in a quiet night |
|---|---|---|---|---|---|---|---|---|---|---|
| words, map | 1,577 | 0.4 | 0.8 | 1.3 | 1.6 | 72 | 204 | 15 | 122 | 127 |
| k-mers, map | 535 | 0.4 | 0.8 | 1.4 | 1.6 | 56 | 270 | 11 | 34 | 31 |
| sort, map | 1,056 | 0.4 | 0.8 | 1.4 | 1.5 | 31 | 183 | 6 | 42 | 28 |
| scatter | 1,057 | 0.4 | 1.3 | 1.4 | 1.6 | 555 | 718 | 15 | 478 | 167 |
| **patch** | 1,087 | 0.4 | 1.5 | 1.8 | 2.2 | **666** | 1,068 | 11 | **648** | 402 |
| words, reduce | 463 | 0.8 | 1.6 | 1.9 | 2.0 | 55 | 365 | 7 | 29 | 28 |
| k-mers, reduce | 155 | 1.2 | 1.6 | 1.8 | 1.9 | 70 | 132 | 8 | 11 | 11 |
| sort, reduce | 306 | 1.3 | 1.7 | 1.9 | 2.1 | 108 | 269 | 5 | 35 | 38 |
| all | 6,244 | 0.4 | 1.7 | 1.9 | 2.2 | 83 | 851 | 11 | 1,400 | 833 |

| until 90% had finished | computing | in the kernel, which is also sending | waiting for a disk | idle | taken by the host |
|---|---|---|---|---|---|
| troubled: a storage machine | 15% | 28% | 1% | 50% | 6% |
| troubled: the new coordinator's | 14% | 17% | 1% | 62% | 6% |
| troubled: the scheduler's | 13% | 27% | 0% | 59% | 1% |
| quiet: a storage machine | 17% | 30% | 1% | 45% | 7% |
| quiet: the coordinator's | 16% | 19% | 1% | 62% | 1% |
| large: a storage machine | 27% | 43% | 1% | 19% | 10% |
| large: the coordinator's | 26% | 24% | 1% | 45% | 4% |

- **The tail is 0.3 s.** The last were patch tasks on two slow workers, which lost to their duplicates. In the night of 2.9 s the scheduler's machine lost 49% of its time to its host.
- **The kill is now seen at once.** In all four, the others saw its connection close, 50 to 170 ms after the second that was set for it. In this night the next coordinator served 17 ms later, at 0.67 s.
  But analysts' queries were held until about 0.93 s. We did not find what they waited for in that quarter of a second. The new gap of 150 to 350 ms before a namenode is dialled again would fit, and so would 500 workers that replay their transactions.
- **Reduces wait for their input, and not for the seal.** In the quiet night a stage opened 10 to 30 ms after its last map. Its first reduce had a slot and its input 0.2 to 0.4 s later, and its last up to 0.85 s later. So [our account](a-nights-failover.md#what-the-reduces-wait-for) overrated the seal.
- **A patch task is still its 32 reads in a row**: 241 of its 348 ms in the quiet night.
- **The large night fills the storage machines until second 15.6.** Its last 3 s are the reduces of its largest job, whose maps were among the last to end.

### Work that fills the links

While all sent and received 600 MB, a storage machine's link carried 119 MB/s at the median, and a tenth carried under 68. That is 29 GB/s in all, against 21 for the first table, so these limits are 0.72 of those.
The data does not compress, and blocks have 64 MiB. Each cell has the job's seconds, and in brackets those in which 90% of the workers had finished.

| work | limit, s | 0.8.0, two runs | over the limit | aim | last over 90%; aim 1.25 |
|---|---|---|---|---|---|
| each node writes 200 MB | 6.9 | 8.8 (6.8), 9.0 (7.3) | 1.3, 1.3 | 1.6 | **1.28**, 1.23 |
| sorting those 100 GB | 10.3 | 19.2 (16.0), 17.8 (16.0) | 1.9, 1.7 | 2 | 1.18, 1.10 |
| 500 tasks read one new file of 256 MB | 4.4 | 11.8 (5.7), 8.5 (6.6) | **2.7, 1.9** | 1.6 | **2.02, 1.28** |
| 1,000 tasks import pandas through `data` | | 6.7 (4.6), **10.3** (5.0) | | 8 s | |
| 1,000 batch scripts do, straight afterwards | | 8.7 (6.1), **11.8** (7.1) | | 10 s | |

| a storage machine, until 90% | computing | in the kernel | idle | taken by the host | MB/s each way |
|---|---|---|---|---|---|
| all write | 12% | 53% | 18% | 15% | 112 |
| the sort | 18% | 48% | 21% | 13% | 84 |
| one file for all | 11% | 45% | 11%, and 24% counted as waiting for a disk | 9% | 68 |
| imports through `data` | 29% | 29% | 34% | 5% | 13 |

**What is left in the last three rows is the tail.** 90% have the one file within 1.3 to 1.5 times the limit, and pandas within 5 s. These jobs allow no duplicates, so each waits for its slowest machine.
In the import of 10.3 s one machine took 10 s, and the next 7.4. An import took 4.4 s at the median, for 0.75 s of CPU, and had taken 6.8 on the last cluster.

### The upgrade

0.7.0 had run its seven nights, and held a patched file and its snapshot. Four jobs had each committed 400 of 500 maps, which had appended to a log, and the other 100 were running. So were 100 batch scripts.
All nodes were stopped at once, and 0.8.0 was started on their folders, with the same keys.

| seconds after the start | |
|---|---|
| 9 | `wait-safe` returned. |
| 10 | All four jobs had published. Each output and each log had every line once. |
| 12 | All 100 scripts had run again and ended. The file and its snapshot were right. |
| 16 | `finalize` returned. |
| 21 | `fsck` had found nothing missing, corrupt or short of copies, and the replicas agreed. |

### 1,000 nodes

Four storage nodes shared each machine of 2 cores, so there was no more hardware than before. **The coordinator's machine lost 51% of its time to its host throughout**, which confounds all of this.

| night | seconds | commit p99, ms | longest stall, s | analysts' p99, ms | the scheduler, µs a task |
|---|---|---|---|---|---|
| quiet, seeds 8431 and 8432 | 4.0, 4.5 | **902, 749** | 1.3, 1.2 | **368, 536** | 285, 292 |
| 93,633 tasks | We stopped it after 60 s, with 39 of 40 jobs published. Its answers were not checked. | | | | |

- **The coordinator gave way.** It stood down after those 60 s, for losing packets, and the next served 0.1 s later. We did not find why it stayed for so long.
- A storage machine held 12,000 connections, since each of its four workers keeps one to every datanode. It used 1.1 GiB.
- Our first start of this cluster failed, since the killed workers had left dead mounts in the folders that the tool empties.

## What stands in the way

| missed aim | what stands in the way | the measurement |
|---|---|---|
| analysts' p99 in a troubled night | A night of 2 s allows one outage of 120 ms. A pause and a failover take more, even [in the simulator](a-nights-failover.md#what-stands-in-the-way). | 386 to 532 ms, of which we can explain half |
| the large night | The storage machines' processors, of which the tunnels take a part; and the last job's reduces. | 19% idle until 90% had finished |
| calls to members | Each map asks one where its input is. [Orders cannot bring that](fewer-messages.md), since a ticket names its bearer. | 1.0 to 1.25 calls |
| the scheduler's CPU | [The price of two or three messages](slow-workers.md#the-other-questions-of-that-table), with a flat profile. It no longer sets the time. | its machine is 50 to 59% idle |
| one file for all, and the imports | The slowest machine, which a job without duplicates must wait for. | the last ended up to twice as late as 90% |
| the troubled night on one machine | Its disk, and on tmpfs the tasks' own CPU. | [1.04 and 1.16 times 0.7.0's speed](runs/release-0.8.0.md) |
