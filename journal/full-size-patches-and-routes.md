# Full size, after patch rows, members' queries, the shuffle and routes

## The questions

They need separate machines: loopback has no links to fill, no slow machines, and makes a message nearly free.

1. Now that a patch task's reads need no namenode, how long do the quiet, the troubled and the large night take on 500 nodes, and what do the machines wait for?
2. Do analysts stay within their guard, now that members answer them? Was the large night's stall the program's?
3. How far are the sort of 100 GB, all writing, and one file for all from the links' limit?
4. Does the shuffle's grid still win for the night's small runs?
5. How long do 1,000 imports of pandas take, and how many connections do they open?

## The answers

**The quiet night takes 2.5 to 3.3 s and the troubled one 2.9. The large night takes 33 s, which is no gain.** In the work that fills the links, 90% of the machines now end within 1.4 to 2.2 times the limit.
A few slow machines then take as long again, or longer. No aim for seconds is met.

The machines were laid out as for [the first table](full-size.md). The program is `37345cdc`, in the profile `quick`. It lacks the live inode, the later fixes to routes, and the rule that stops lending slots when answers are slow.
Every answer was right. Each figure is one run. **No older program ran on this cluster**, and clusters have differed by up to twice, so the columns of earlier runs are a guide and no comparison.
The limits are the first table's. The run cost 137 core-hours.

| night | limit, s | aim | seconds | [last time](full-size-first-changes.md) | commit p99, ms | longest stall, s | analysts' p99, ms | small jobs' p99, s |
|---|---|---|---|---|---|---|---|---|
| guards | | | | | 250 | 2 | 100 | 5 |
| quiet, seeds 8200 to 8203 | 0.6 | 2 | 3.3, 2.8, 2.5, 2.5 | 2.1 to 9.9 | 155, 170, 121, 149 | 0.4, 0.3, 0.2, 0.3 | **192**, 84, 82, **102** | 1.3, 1.0, 0.6, 0.8 |
| troubled | 0.9 | 2.5 | 2.9 | 3.9 | 832 | 0.9 | **714** | 1.3 |
| 93,633 tasks | 9 | 18 | 33.0 | 30.4 | **458** | 0.8 | **286** | 4.8 |

| for each task | quiet nights | the large one | last time | aim |
|---|---|---|---|---|
| calls to the coordinator | 1.24 to 1.70 | 1.08 | 1.12 to 1.50 | 1 |
| calls to members | 0.70 to 0.99 | 1.09 | 6.3 | 0.5 |
| calls to the scheduler | 1.30 to 1.40 | 1.49 | 1.22 to 1.33 | 1.2 |
| the scheduler's CPU, µs | 205 to 281 | 188 | 130 to 233 | 100 |
| the sequencer, µs | 87 to 122 | 186 | | |

### The quiet night of 2.5 s, by phase

Columns give the second at which that share of the phase's workers had finished it.

| phase | attempts | first began | half | 90% | last | an attempt, ms: median | slowest 1% | storing and committing | its CPU | slot-seconds |
|---|---|---|---|---|---|---|---|---|---|---|
| words, map | 1,565 | 0.3 | 0.9 | 1.2 | 1.5 | 83 | 305 | 3 | 15 | 146 |
| k-mers, map | 513 | 0.3 | 0.7 | 1.1 | 1.4 | 65 | 202 | 3 | 10 | 36 |
| sort, map | 1,025 | 0.3 | 0.6 | 1.3 | 1.6 | 27 | 158 | 4 | 4 | 38 |
| scatter | 1,066 | 0.3 | 1.1 | 1.4 | 1.7 | 281 | 557 | 100 | 17 | 303 |
| **patch** | 1,080 | 0.3 | 1.5 | 1.9 | 2.3 | **629** | 1,221 | 80 | 13 | **681** |
| words, reduce | 448 | 1.0 | 1.6 | 1.9 | 2.0 | 105 | 263 | 74 | 5 | 49 |
| k-mers, reduce | 149 | 1.1 | 1.6 | 1.8 | 1.9 | 113 | 224 | 74 | 5 | 18 |
| sort, reduce | 299 | 0.9 | 1.7 | 2.2 | 2.4 | 173 | 348 | 109 | 0 | 53 |
| all | 6,153 | 0.2 | 1.7 | 2.1 | 2.4 | 115 | 1,003 | 23 | 11 | 1,327 |

| until 90% had finished | computing | in the kernel, which is also sending | waiting for a disk | idle | taken by the host | segments a second |
|---|---|---|---|---|---|---|
| a storage machine | 19% | 31% | 1% | 38% | 11% | 26,000 |
| the coordinator's | 19% | 21% | 1% | 33% | 26% | 93,000 |
| the other two namenodes' | 10%, 3% | 15%, 12% | 1%, 2% | 65%, 34% | 9%, 49% | 49,000, 27,000 |
| the scheduler's | 13% | 26% | 0% | 59% | 1% | 69,000 |

- **The tail is 0.3 s, and was 1.2.** The last were reduces of one sort, whose duplicates had only just begun. A night now makes 150 to 250 duplicates.
- **We expected a patch task to take 40% less, and it takes as long as before**: 629 ms against 643. Its 31 side reads are gone, and members get a sixth of the calls. Its 32 reads of datanodes must therefore take about 17 ms each.
  An idle round trip takes 3. Up to 1,290 attempts now run at once, so queues at the storage machines may have grown to fill the gap. We did not measure those.
- **The storage machines' CPU goes mostly to the kernel.** Of 502 core-seconds, workers used 168, datanodes 49 and tasks 68. The tunnels are most of the rest, so bytes and segments between storage machines count too.
- **In the large night a commit is the wait**: 228 ms of each scatter and patch attempt. The coordinator's host took 30% of its time. It sent 23 MB/s, twice as much as in a quiet night; files' maps are the suspect.
  Each storage machine opened 610 connections. The last 8 s were the reduces of one job, whose maps had shared the slots until second 25.
- **Analysts still wait through a failover**, for 714 ms. Their reads of bytes are located at the coordinator, and a member cannot confirm a query until a new view stands. We did not tell those two apart.

### Work that fills the links

These have 64 MiB blocks, and data that does not compress.

| work | limit, s | aim | half done | 90% | last | 0.7.0's last | a storage machine until 90% |
|---|---|---|---|---|---|---|---|
| all read one new file of 256 MB, the second of two | 6 | 9.6 | 7.5 | 8.5 | 15.0; the first took 16.8 | 41.7 | 55 MB/s each way, 17% idle, 15 new connections |
| each node writes 200 MB | 9.5 | 15.2 | 10.1 | 13.8 | **39.8** | 35.0 | 61 MB/s each way, 19% idle |
| sorting those 100 GB | 14 | 28 | 27.9 | 31.4 | **51.2** | 77 | 42 MB/s each way, 30% idle, 1,006 new connections |
| 1,000 tasks import pandas through `data` | 5 | 8 | 9.3 | 9.8 | **30.6**, and published at 34.7 | 85 | 45% idle, 54 new connections, where it had been 820 |
| 1,000 batch scripts do | 5 | 10 | | | **37.9** | over 275 | 71% idle over the whole time |

**All of these now wait for a few slow machines.** The same ones were last again and again: those of workers 39 and 40, 239 and 240, and 233 and 234.

- A writer on a slow machine ran for 39 s. Its duplicate took 3.7 s, but began only at second 36. Six duplicates were made in all.
- 90% of the sort's maps had ended at 5.0 s and the last at 14.9, and no reduce can begin before that. Slow machines then ran two reduces each, of up to 29 s. The sort had sent about 330 GB when 90% were done, where 0.7.0 sent 600 in all.
- The jobs that read one file and import pandas allow no duplicates, and scripts have none. Their last machines set the time, whatever pactfs does, unless they are given no task.
- The import took 4 s to publish, which we have not explained. We have no timeline of the scripts.
- Datanodes routed round a slow peer 4,793 times, and round a silent one 19 times. At least 300 peers were named, so most of those alarms were probably false.

### Not answered

The grid was not judged: its nights took 1.9 and 2.4 s, and the program without it was not run.

## On one machine

The troubled night on a quiet machine of 32 cores, alternately, with new seeds. Before is `e00dd728`, and after is `c97f5c96`.

| | seconds | the machine's core-seconds | longest stall, s | analysts' p99, ms |
|---|---|---|---|---|
| before | 9.2, 9.3, 9.7, 8.7 | 352, 348, 356, 328 | 0.3 | 49 to 60 |
| after | 9.2, 9.5, 9.0, 9.6 | 354, 363, 351, 361 | 0.3 | 47 to 61 |

**It is no faster, and uses 2% more CPU.** Workers fill this machine's cores, so fewer calls to namenodes gain nothing here. The scheduler took a tenth more for each task.
More maps were recomputed after the loss of a worker: 201 to 411, against 24 to 248. We do not know why.
