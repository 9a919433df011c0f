# Where the time goes at full size

This is the table for release 0.7.0, from which the work on 0.8.0 began.

**On 500 storage nodes the night takes 9 to 13 times its limit, and the machines mostly wait. They wait for two machines: the coordinator's, which is out of messages, and the scheduler's.**
All tuning so far was on loopback, where a message is nearly free. Making the coordinator's work cheaper gained little, so begin with the scheduler, and with the number of messages.

M is measured and R is reasoned. The program is `f73af8af`, in the profile `quick`. Each figure is one run, and every answer was checked.

## The machines

250 virtual machines of 2 cores each held two storage nodes, a core for each, in 16 racks. A node is a datanode and a worker with 2 slots. Three namenodes had 8 cores each, two schedulers 4, and the benchmark 8.
That is 256 machines, the most at which this network does not delay first packets. Traffic goes through tunnels that use the machines' own cores, and hosts took a tenth of a typical machine's time, and over half of a few.
There were two such clusters, A and B. B was the quicker. [`verify/machines`](../verify/machines/README.md) has the tools.

| the hardware, without pactfs (M) | |
|---|---|
| a round trip, idle (B) | 2.3 ms to a namenode, 3.0 between storage machines |
| the most round trips that one machine answers, beside an idle cluster's (B) | **20,600 a second** with 8 cores, 15,900 with 4 |
| a storage machine's link, while all send and receive (A) | 84 MB/s at the median; a tenth had under 32. About 21 GB/s in all |

A real network card carries far more packets. But the customer's machines have fifty times the slots, so what counts is messages for each task.

## The night

**The limit is about 0.6 s** (R). The tasks' own 85 core-seconds take 0.17 s on 500 cores. The 8.4 GB that a night sends take 0.4 s, on the same cores. Its 2,900 commits need 0.15 s of the coordinator's machine,
and its longest chain of round trips about as much, and both overlap with the rest. A troubled night must also wait 0.3 s for a paused replica. With the same work for each node as 8 nodes get, the limit is 9 s.

| night | cluster | seconds | over the limit | commit p99, ms | longest stall, s | analysts' p99, ms | small jobs' p99, s |
|---|---|---|---|---|---|---|---|
| guards | | | | 250 | 2 | 100 | 5 |
| quiet, 6,000 tasks | A | 8.0, 6.6 | 13, 11 | **695, 283** | 1.2, 0.4 | **517, 136** | 3.1, 1.6 |
| | B | 5.4, 7.3 | 9, 12 | 177, **702** | 0.3, 2.0 | **118, 964** | 1.0, 3.6 |
| troubled | A | 5.8 | 6 | 1,878 | **2.9** | **1,706** | 2.8 |
| 35,960 tasks | B | 17.0 | 5 | **340** | 0.7 | **252** | 2.9 |
| 93,633 tasks, the same work for each node | A | **73.9** | 8 | **556** | 1.1 | **260** | **5.6** |
| that work on 8 nodes, 1,506 tasks | a third | 12.8, 13.9 | | 60, 62 | 0.5, 0.3 | 87, 102 | 0.8, 1.1 |

So each node does 18% of the work that it does among 8, or 30% at B's pace. The troubled night's faults came by the clock. Its benchmark's machine lost 64% of its time to its host, which may be part of those waits.

The quiet night of 6.6 s, by phase. Columns give the second at which that share of the phase's workers had finished it.

| phase | attempts | first began | half | 90% | last | an attempt, ms: median | slowest 1% | its CPU, ms | slot-seconds |
|---|---|---|---|---|---|---|---|---|---|
| words, map | 1,556 | 0.4 | 1.0 | 1.7 | 2.2 | 74 | 287 | 19 | 134 |
| k-mers, map | 514 | 0.5 | 1.2 | 1.6 | 2.4 | 57 | 277 | 14 | 36 |
| sort, map | 1,024 | 0.5 | 1.9 | 2.1 | 2.6 | 27 | 134 | 7 | 35 |
| scatter | 1,025 | 0.7 | 1.6 | 2.0 | 3.4 | 386 | 788 | 17 | 406 |
| **patch** | 1,024 | 0.6 | 3.2 | 3.6 | **6.4** | **1,378** | 2,833 | 13 | **1,459** |
| words, reduce | 440 | 1.1 | 2.7 | 2.9 | 3.8 | 215 | 359 | 9 | 95 |
| k-mers, reduce | 146 | 1.1 | 3.3 | 3.5 | 3.9 | 185 | 364 | 9 | 28 |
| sort, reduce | 292 | 0.9 | 3.8 | 4.2 | 5.2 | 188 | 1,189 | 0 | 68 |
| all | 6,029 | 0.4 | 3.4 | 4.0 | 6.4 | 143 | 1,955 | 13 | 2,261 |

| until 90% had finished | computing | in the kernel, which is also sending | waiting for a disk | idle | taken by the host | segments a second |
|---|---|---|---|---|---|---|
| a storage machine | 13% | 25% | 1% | **50%** | 11% | 17,800 |
| the coordinator's | 19% | 23% | 1% | 35% | 23% | **117,000** |
| the scheduler's | 19% | 35% | 0% | 43% | 3% | **103,000** |

Segments are counted both ways, and on both sides of the tunnel.

### What they waited for

1. **The coordinator's machine is out of messages.** During a night on B, with the prototypes below, a plain echo to it took **19 ms** (slowest 1%: 54), against 2.3 ms idle. To the scheduler's it took 6.3 ms, to other namenodes 2.8, and between storage machines 3.9.
   Its segments averaged 100,000 to 175,000 a second under every kind of heavy load. A task calls it 2.9 times in a row, and the scheduler 3.5 times.
2. **About a third of those messages are idle chatter.** With at most four tasks running, the coordinator's machine still took 36,000 segments a second, and the scheduler's 43,000 and 0.4 of a core. The other namenodes took 19,000 each.
   On one machine an idle worker sends the scheduler 7.3 messages a second and its standby 1, and a datanode sends the coordinator 2.1. `verify/yardsticks/idle-messages` counts 45 segments a second for each node.
3. **Patch tasks hold two thirds of the slots' time**, for 31 side reads and 32 reads of datanodes in a row. A storage machine opened 150 to 180 new connections during each night of 6,000 tasks, also in its second one.
4. **Publishing lists each folder of the output, one call after another.** In the largest night the last task ended at 50.6 s, and the last output came **23 s later**. One job had 3,128 folders.
   On one machine with 2 ms of delay, 3,000 folders take 19.6 s.
5. **Slots stand empty while tasks wait.** For half of the largest night, 330 to 750 attempts ran on 1,000 slots. The scheduler sent up to 34 MB/s as reduces began.
   **It used about one core throughout every night**, so its 490 to 990 µs for each task add up to the night's length. That is the price of calls, so its machine may be out of messages too (R).
   In one profile with 250 workers on one machine, the board took about a tenth, writing to sockets 19%, reading 14%, and copying each call's large future in `FuturesUnordered::push` 14%. Why slots stand empty was not found.
6. **The first task starts after 0.3 to 0.5 s**, and after about 1 s in large nights. That alone is most of the limit.

**The tail** was 2.4 of those 6.6 s. The last six attempts were patch tasks on three machines. Each of those lost 51 to 62% of its time to its host. No duplicate replaced them.

In one quiet night of 18,000 tasks the coordinator stood down because it was "losing packets". Its process had been profiled until 3 s before.

### The prototypes at full size

On B, with the same seeds: a commit's overwrites of a file as one row, maps of a file's extents kept by workers, rows built before the sequencer, a worker with no `syncfs` and with huge pages, and no walk at publication.

| | today | prototypes |
|---|---|---|
| 6,000 tasks, s | 5.4, 7.3 | 4.3, 6.2 |
| 35,960 tasks, s | 17.0 | 15.1 |
| there, the sequencer, µs a task | 241 | 148 |
| segments a second at the coordinator's machine; at the busier of the others | 143,000; 106,000 | 131,000; 26,000 |
| a patch task, ms | 804 | 709 |
| workers' core-seconds | 1,137 | 1,300 |

**They gain 11 to 21%.** They relieve the members and the sequencer, but send the coordinator and the scheduler as many messages as before.
Huge pages may be a loss on small machines: zeroing them took 7% of the one that we read.

## Other work for the whole cluster

These have 64 MiB blocks and data that does not compress, on A. Limits are R, from the links above.

| work | limit, s | half done | 90% | last | why |
|---|---|---|---|---|---|
| each node writes 200 MB | 9.5 | 9.0 | 14.2 | **35.0** | The last were on machines that lost 23 to 48% of their time to their hosts. Only 4 duplicates were made. On B the whole took 18.2 and 14.1 s |
| sorting those 100 GB | 14 | 40 | 51 | **77** | It sent 600 GB where 300 are needed. The maps had ended by 5.8 s, and the first reduce began at 16.6. The tail is the same machines |
| all read one new file of 256 MB through `data` | 6 | 34.6 | 36.8 | **41.7** | Links were 17% used |
| 1,000 tasks import pandas through `data` | 2.3 | 66 | 70 | **85** | Every lookup goes to the coordinator, which took 146,000 segments a second. The other namenodes idled |
| **1,000 batch scripts import pandas** | 2.3 | | | **none had ended after 275 s** | The same, at 173,000. Storage machines were 76% idle |

On B the sort took 36 s with no relays and larger memory budgets. The run with relays that was to pair with it failed, through our own generator, so no gain is shown.

## What held

- A lost rack of 32 nodes left 2,258 blocks short. After the grace of 30 s, 97% were repaired in 5 s, and all in 16.
- Every machine lost power near a job's end. A write succeeded 1.8 s after the restart, and the job published all 2,000 parts rightly 1 s later. `fsck` then found all 40,837 copies sound.
