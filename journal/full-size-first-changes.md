# The night at full size, after streams, fewer calls and leases

## The questions

They need separate machines, since loopback makes a message nearly free, and one machine cannot run 1,000 tasks at once.

1. How long do the quiet and the troubled night take on 500 storage nodes, beside 0.7.0 on the same machines?
2. Is the scheduler still a full core, and is the coordinator's machine still out of messages? If not, what do the machines wait for now?
3. With the same work for each node as 8 nodes get, is the wait at publication gone?
4. How long do 1,000 tasks, and 1,000 batch scripts, take to import pandas?

## The answers

**The quiet night takes 2.1 to 3.2 s where 0.7.0 takes 2.9 to 9.9 on the same machines, and the large one 30 s where 0.7.0 takes 81.** The scheduler no longer sets the time. Patch tasks do:
they hold 62% of the slots' time, and those on slow machines are the whole tail. No aim for seconds is met yet.

The machines were laid out as for [the first table](full-size.md), and were quicker: 0.7.0 took 5.4 to 8.0 s there. The new program is `cdfaaf50`, the old is `f73af8af`, both in the profile `quick`.
They ran in turns, with empty folders each time: new, old, new, old. Every answer of every run was right. The limits are those of the first table, which we did not measure again.

| night | limit, s | program | seconds | commit p99, ms | longest stall, s | analysts' p99, ms | small jobs' p99, s |
|---|---|---|---|---|---|---|---|
| guards | | | | 250 | 2 | 100 | 5 |
| quiet, seeds 8101 to 8103 | 0.6 | new, first turn | **9.9**, 2.7, 2.5 | **559**, 76, 132 | **3.4**, 0.2, 0.2 | **1,015**, 67, **116** | **5.0**, 0.6, 0.5 |
| | | old | 3.8, 9.9, 2.9 | 245, 225, 222 | 0.5, 0.4, 0.4 | **200, 157, 133** | 1.5, 1.9, 1.2 |
| | | new, second turn | 3.2, 3.1, 2.1 | 87, 66, 189 | 0.2, 0.2, 0.3 | 62, 74, **103** | 0.8, 0.5, 1.1 |
| troubled, one run each | 0.9 | new | 3.9 | 1,004 | 1.4 | **881** | 1.7 |
| | | old | 4.3 | 391 | 0.9 | **515** | 2.0 |
| 93,633 tasks, one run each | 9 | new | 30.4 | **664** | **2.2** | **6,509** | 2.7 |
| | | old | 80.9 | **634** | 1.1 | **248** | 4.3 |

- The new program's 9.9 s was the first night on the machines. Their hosts took 53% of the coordinator's time and 63% of the scheduler's.
- The old program's 9.9 s had its last task end at 4.6 s. The rest came before the last publication.
- **The troubled night gained next to nothing, and its stall and its analysts were worse.** With one run each, and 30% of the new coordinator's time taken by its host, we cannot say whether that is the program. Its faults came by the clock.
- **The large night broke two guards worse than 0.7.0 did.** The benchmark's own machine lost 57% of its time to its host, and opened 18,593 connections, so the analysts' figure may be its own. We did not take those samples for 0.7.0's run.

| for each task | 0.7.0 | now | aim |
|---|---|---|---|
| the scheduler's CPU, µs: quiet nights; the large one | 361 to 744; 512 | 130 to 233, and 534 in the first; 158 | 100 |
| the coordinator's CPU, µs, likewise | 1,044 to 2,016; 2,301 | 647 to 930, and 2,112 in the first; 956 | |
| calls to the coordinator | 2.9 (first table) | 1.22 to 1.50; 1.12 in the large night | 1 |
| calls to members | 5.3 | 6.3 to 6.5 | 0.5 |
| calls to the scheduler | 3.5 | 1.22 to 1.33 | 1.2 |

The large night reported no calls to members at all, though their machines were busy. That count is wrong there, and we have not found why.

### The quiet night of 3.1 s, by phase

Columns give the second at which that share of the phase's workers had finished it.

| phase | attempts | first began | half | 90% | last | an attempt, ms: median | slowest 1% | its CPU, ms | slot-seconds |
|---|---|---|---|---|---|---|---|---|---|
| words, map | 1,538 | 0.3 | 0.7 | 1.3 | 1.6 | 64 | 190 | 14 | 111 |
| k-mers, map | 512 | 0.4 | 0.8 | 1.1 | 1.5 | 54 | 162 | 9 | 31 |
| sort, map | 1,024 | 0.3 | 0.6 | 1.0 | 1.5 | 20 | 101 | 4 | 27 |
| scatter | 1,024 | 0.5 | 1.0 | 1.4 | 1.8 | 154 | 332 | 16 | 168 |
| **patch** | 1,029 | 0.4 | 1.6 | 1.9 | **3.2** | **643** | 1,359 | 12 | **679** |
| words, reduce | 436 | 0.6 | 1.9 | 2.0 | 2.2 | 69 | 141 | 5 | 31 |
| k-mers, reduce | 146 | 0.8 | 1.8 | 1.9 | 1.9 | 79 | 173 | 5 | 13 |
| sort, reduce | 290 | 0.8 | 1.5 | 2.1 | 2.2 | 118 | 265 | 0 | 36 |
| all | 6,007 | 0.3 | 1.9 | 2.0 | 3.2 | 84 | 956 | 10 | 1,096 |

The seconds are from the first sample, which lies up to 0.2 s before the submission.

| until 90% had finished | computing | in the kernel, which is also sending | waiting for a disk | idle | taken by the host | segments a second | those in 0.7.0's night of 2.9 s |
|---|---|---|---|---|---|---|---|
| a storage machine | 19% | 32% | 1% | 38% | 9% | 32,000 | 21,000 |
| the coordinator's | 19% | 19% | 1% | 55% | 6% | 92,000 | 144,000 |
| the other two namenodes' | 13%, 11% | 21%, 22% | 1% | 58%, 49% | 7%, 16% | **144,000**, 60,000 | 78,000, 56,000 |
| the scheduler's | 16% | 25% | 0% | 52% | 7% | 68,000 | 127,000 |

The standby scheduler's machine took 4,000.

### What they wait for now

1. **Patch tasks**, for 31 side reads and 32 reads of datanodes in a row. That is 12 ms of CPU in 643. Their side reads are five of the six calls to members, whose machines are now as busy as the coordinator's was.
   The cure is patch rows with maps of a file's base, which are not built.
2. **The tail is 1.2 of the 3.2 s.** The last six attempts were patch tasks on two machines, which lost 54 and 57% of their time to their hosts. In the night of 3.2 s it was again a patch task, whose duplicate started 24 ms before it ended.
3. **The first task still starts after 0.2 to 0.3 s**, and the slots are full only after 0.7 s. Submitting takes 27 round trips in a row.
4. **In the large night** the last output now comes with the last task, and not 23 s later. Patch tasks took 13,800 of 25,800 slot-seconds, which alone is 14 s on 1,000 slots, and scatter 5,600.
   The largest sort's maps ended at 22.9 s and its first reduce began at 25.7. Nearly all slots were empty for the first second of that, and the threads of the vital lane and the sequencer used over a core. Sealing is the suspect, and was not profiled.

### Importing pandas

| 1,000 at once, in 64 MiB blocks | 0.7.0, on the first table's machines | now | aim |
|---|---|---|---|
| tasks, through `data` | 85 s | 33.6 s | 8 |
| batch scripts | none after 275 s | 35.6 s | 10 |

Half of the workers had finished their tasks at 16.3 s, and 90% at 19.5. The last four were on one machine that lost half of its time to its host; the job allows no duplicates.
An import took 2.5 s of CPU, so two on one core need 5 s, and not the 2.3 that the first table reckoned. The coordinator's machine again took 93,000 to 96,000 segments a second, while the other namenodes idled.
Each storage machine opened about 820 connections, since the small files lie on all datanodes. So listings at members, and one route for a file to all machines, come next.

## On one machine

The troubled night on a quiet machine of 32 cores, alternately, with new seeds. The new program is `e1e766c0`.

| | seconds | the machine's core-seconds | longest stall, s | analysts' p99, ms |
|---|---|---|---|---|
| 0.7.0 | 17.6, 14.5, 10.9, 15.3 | 472, 407, 380, 383 | 1.7, 1.0, 0.5, 1.1 | **109**, 73, 63, 49 |
| now | 9.8, 12.6, 13.0, 9.3 | 363, 363, 369, 345 | 0.3, 1.1, 1.1, 0.5 | 45, **149**, 68, 51 |

The medians are 14.9 and 11.2 s, but the ranges overlap, so that shows no gain. The CPU is 8% less, and its ranges do not overlap.
