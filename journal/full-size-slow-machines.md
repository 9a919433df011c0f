# Full size, after the work on slow machines, short reads and cheaper bytes

## The questions

They need separate machines: loopback has no links to fill, no slow machines, and makes a message nearly free.

1. Do the quiet, the troubled and the large night gain from cheaper short reads and from maps that members give?
2. Do a few slow machines still set the time of the sort, of all writing, and of one file for all?
3. Does the shuffle's grid win for the night's small runs?
4. How long do 1,000 imports of pandas take, as tasks and as scripts?

## The answers

**The sort and all writing take a third less, and have lost their long tail. So do scripts that import pandas.** The nights gain little or nothing. One file for all, and imports through `data`, were slower than before.

The machines were laid out as for [the first table](full-size.md). *Before* is `a7f7a61e`. *After* is `4566f7a7` with the later change to how a datanode's link is judged, and lacks the reviews' fixes. Both are in the profile `quick`, and ran in turns on one cluster.
Every answer was right, and every run is given. The limits are the first table's. The run cost 222 core-hours.

**This cluster was much quicker than [the last](full-size-patches-and-routes.md).** The program from before took 20 s for the large night, where one nearly like it had taken 33. Without it beside the new one we would have claimed that as a gain.
Its links were quicker too, since 90% had written in less than the old limit. We did not measure them again, so the ratios to those limits flatter us.

| night | limit, s | aim | before, s | after, s | after: commit p99, ms | longest stall, s | analysts' p99, ms |
|---|---|---|---|---|---|---|---|
| guards | | | | | 250 | 2 | 100 |
| quiet, seeds 8301 and 8302 | 0.6 | 2 | 2.4, 2.1 | 2.2, 1.8 | 61, 30 | 0.2, 0.1 | 79, 44 |
| quiet, three more seeds, eight minutes later | | | | 2.0, 2.7, 2.4 | 73, 144, 156 | 0.2, 0.3, 0.3 | 72, 94, **182** |
| troubled | 0.9 | 2.5 | 3.1 | 3.2 | 745 | 1.0 | **682**; before, 658 |
| 93,633 tasks | 9 | 18 | 20.0 | 19.4, 18.7 | 164, **294** | 0.3, 0.4 | 91, **178**; before, 100 |

| for each task | quiet, before | after | large, before | after | aim |
|---|---|---|---|---|---|
| calls to the coordinator | 1.19, 1.25 | 1.18 to 1.33 | 1.36 | 1.87, 1.05 | 1 |
| calls to members | 1.03, 1.05 | 0.95 to 1.29 | 4.12 | 2.12, 1.24 | 0.5 |
| calls to the scheduler | 1.33, 1.37 | 1.29 to 1.38 | 1.23 | 1.20, 1.27 | 1.2 |
| the scheduler's CPU, µs | 212, 233 | 198 to 301 | 155 | 165, 178 | 100 |

### The best quiet night, by phase

Columns give the second at which that share of the phase's workers had finished it. The clock begins about 0.2 s before the jobs were submitted.

| phase | attempts | first began | half | 90% | last | an attempt, ms: median | slowest 1% | storing and committing | its CPU | slot-seconds |
|---|---|---|---|---|---|---|---|---|---|---|
| words, map | 1,552 | 0.4 | 0.8 | 1.1 | 1.2 | 69 | 216 | 3 | 13 | 120 |
| k-mers, map | 516 | 0.4 | 0.8 | 1.1 | 1.2 | 51 | 190 | 2 | 8 | 31 |
| sort, map | 1,033 | 0.4 | 0.7 | 0.8 | 1.0 | 20 | 83 | 3 | 4 | 25 |
| scatter | 1,051 | 0.4 | 0.9 | 1.0 | 1.4 | 120 | 355 | 36 | 15 | 141 |
| **patch** | 1,088 | 0.4 | 1.2 | 1.5 | 1.7 | **359** | 877 | 28 | 10 | **409** |
| words, reduce | 471 | 0.8 | 1.5 | 1.8 | 2.0 | 42 | 158 | 16 | 5 | 22 |
| k-mers, reduce | 157 | 0.7 | 1.5 | 1.8 | 1.9 | 52 | 148 | 15 | 5 | 9 |
| sort, reduce | 304 | 0.8 | 1.4 | 1.7 | 1.9 | 109 | 306 | 59 | 0 | 36 |
| all | 6,180 | 0.4 | 1.4 | 1.8 | 2.0 | 78 | 640 | 11 | 9 | 795 |

| until 90% had finished | computing | in the kernel, which is also sending | waiting for a disk | idle | taken by the host |
|---|---|---|---|---|---|
| quiet: a storage machine | 16% | 26% | 0% | 48% | 8% |
| quiet: the coordinator's | 19% | 20% | 0% | 59% | 1% |
| quiet: the scheduler's | 14% | 27% | 0% | 56% | 2% |
| troubled: a storage machine | 13% | 22% | 1% | 53% | 12% |
| large: a storage machine | 28% | 41% | 0% | 20% | 11% |
| large: the coordinator's | 29% | 23% | 0% | 46% | 1% |

- **A patch task is its 32 reads in a row.** They take 257 of its 359 ms, at 8 ms each, and 13 ms each in the large night. An idle round trip takes 3. The task asks for each after the last has come, so only a shorter round trip helps. Patch tasks are half of all slot-seconds.
- **The large night now fills the storage machines.** They were idle for a fifth of it. Of their 6,640 core-seconds, workers used 2,770, datanodes 670 and the tasks' programs about 1,000. Most of the rest is the tunnels. Its tail is 0.3 s.
- **The troubled night is the quiet one and its stall.** A paused replica and then a failover hold all commits for 1.0 s, and analysts' stats, listings and reads alike wait 650 to 730 ms. So they wait for the view to be confirmed, and not for the coordinator's locates.
  A failover that is 41 ms quicker did not show. The last task was one whose first attempt never ended and whose duplicate failed.
- **In the quiet night the last were reduces**, which ended 0.8 s after the last of the maps that shuffle. We did not find what they waited for.
- The coordinator still sends 22 MB/s in the large night, so files' maps were not the cause, or not the only one.

### The grid stays

| seconds | with the grid | without |
|---|---|---|
| quiet, seeds 8301, 8302 and 8305 | 2.2, 1.8, 2.0 | 2.0, 2.1, 2.6 |
| analysts' p99 in those, ms | 79, 44, 72 | 172, 115, 143 |
| 93,633 tasks | 19.4, 18.7 | 25.6 |

The quiet nights differ by no more than runs do. The large night took a third longer without it, in one run that lay between the other two. Deleting it would have saved 350 lines.

### Work that fills the links

These have 64 MiB blocks, and data that does not compress. The order was after, before, after. Each cell gives the whole job's seconds, and in brackets those in which 90% of the workers had finished, from the first attempt.

| work | limit, s | aim | before | after | last over 90%: before; after; aim 1.25 |
|---|---|---|---|---|---|
| each node writes 200 MB | 9.5 | 15.2 | 16.6 (8.1) | **11.5 (9.2), 10.2 (8.4)** | 2.00; 1.24, 1.20 |
| sorting those 100 GB | 14 | 28 | 31.8 (21.6) | **21.0 (18.3), 21.2 (18.3)** | 1.45; 1.12, 1.14 |
| 500 tasks read one new file of 256 MB | 6 | 9.6 | 9.7 (8.3) | 10.7 (9.3), 11.6 (7.7) | 1.15; 1.12, 1.48 |
| 1,000 tasks import pandas through `data` | 5 | 8 | 13.0 (7.9) | 20.9 (10.0), 14.7 (7.9) | 1.42; 1.91, 1.64 |
| 1,000 batch scripts do | 5 | 10 | 20.6 (11.4) | 14.0 (9.5), 12.8 (8.5) | 1.64; 1.37, 1.44 |

| a storage machine, until 90% | computing | in the kernel | idle | taken by the host | MB/s each way |
|---|---|---|---|---|---|
| all write | 15% | 44% | 24% | 17% | 98 |
| the sort | 22% | 45% | 15% | 18% | 75 |
| one file for all | 11% | 35% | 14%, and 25% counted as waiting for a disk | 14% | 54 |
| imports through `data` | 22% | 19% | 47% | 8% | 6 |

- **Duplicates now come in time**: 58 and 61 for the writers, against 3. The sort made 213 and 261, against 174.
- **The sort's reduces begin only at second 7.6**, after the last map at 6.4, though 90% of the maps had ended at 4.9.
- **Jobs that allow no duplicates gained nothing from shunning slow workers, and may have lost.** In the second run 39 to 47 workers got no task, so the file was read on 453 machines and not 500. The last tasks had run from the start, on workers that had not been judged slow.
  Which machines are slow seems to change within a minute, as their hosts' other guests come and go. With one run of the old program we cannot tell a loss from that noise.
- **An import waits more than it computes**: 6.8 s for 0.85 s of CPU, with two on each core. It makes some 270 reads of datanodes. We did not measure where it waits.

## On one machine

The troubled night on a quiet machine of 32 cores, alternately, with new seeds. After is `e55cfca0`.

| | seconds | the machine's core-seconds | longest stall, s | analysts' p99, ms |
|---|---|---|---|---|
| before | 12.0, 9.5, 13.6, 12.0 | 358, 357, 354, 351 | 1.0 to 1.6 | 45 to 99 |
| after | 11.8, 12.4, 9.2, 13.1 | 347, 356, 344, 357 | 0.9 to 1.1 | 72 to 82 |

**It is no faster, and uses 1% less CPU.** Both programs stalled for longer than on the last such machine, where the stall was 0.3 s. We do not know why.
