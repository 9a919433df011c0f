# Runs at scale, up to 4ea1618

This is the record of earlier programs. [docs/operating/sizing.md](../../docs/operating/sizing.md) has the present figures.

The target is 500 storage machines, 6,000 running tasks, 100 million files and 3 PB. In short:

| claim | result |
|---|---|
| the night on 500 machines, quiet, and troubled with a rack lost | **only at `fe69229`**, an older program. Every output was right, in 41 s and 50 s, but commits queued for seconds |
| the largest size that runs well | **128 machines**, which also ran the work of 500 within the guards on waits, troubled and with a rack lost. On 256, at `f6d2868`, commits and analysts missed theirs |
| each machine does at 128 at least 80% of its work at 8 | **missed**: 71% by means, 75% by medians. One coordinator has served at most 2,300 of the night's tasks a second |
| no false eviction under full load | no healthy namenode or worker, on separate machines. Under the work of 500 one datanode was taken to be down for 31 ms. [Crowds](#a-crowd-on-one-machine) on one machine have replaced a starved coordinator or scheduler |
| 500 datanodes and workers on one machine, 6,000 open transactions, the coordinator killed | met with tasks that write one file. **With a night's own tasks the check fails**: the failover is quick, but the starved coordinator falls behind once they are let go. Outputs were right in the runs that got as far as checking them. Reduces of saved runs do connect to most datanodes |
| idle nodes within 30 MiB and 8 threads; heartbeats within a tenth of a core | memory and threads met: at most 26 MiB after a night, and 6 threads. On a busy machine 500 datanodes add 0.07 cores to the coordinator's own 0.05, so **in all it uses 0.12**, and up to 0.16 after work |
| failover does not grow with the namespace; a namenode within 8 GiB | under full load 0.4 s at 1 and 10 million files, and 0.6 s at 15 million on a busier machine; 1.8 GiB |
| a replica catches up from empty under load | in 20 s at a million files, 280 s at 10 and 487 s at 15, with no stall over 0.7 s. Its source's disk use doubles or triples |
| rates fall by at most half | met at 10 million files. At 15 million, on a busier machine, they were 0.7 and 0.9 of the better run at a million, but stats only 0.45 of those at 10. **Missed** by stats in the first seconds on a cold cache, and, with an older store, when it outgrew memory |
| 1,000 machines, and 100 million files | **not run** |

All machines were virtual, and each figure is from one run unless several are given. Their processors differ by up to a factor of two.
Their traffic went through tunnels, which add a millisecond or two to a round trip, lose packets, and use the machines' own cores.
[The journal](../scale.md) says what we tried.

## Many machines

Each storage machine has one core, a datanode, and a worker with 2 slots. Three namenodes have 8 cores each, and two machines of 2 or 4 cores
have an arbiter and a scheduler each. They were set up as in [deployment.md](../../docs/operating/deploying.md), but started by a shell, with 1 MiB blocks and 16 racks.
Each storage machine gets a 32nd of a night:

    pactfs bench night --cluster keys/client.toml --spread --scale 4      # for 128

So a perfect curve is flat. Its tasks last a tenth of a second, and load the coordinator and scheduler far more than real ones would.

![The night on 8, 32 and 128 machines](plots/scale.svg)

At `66f292a`, on one set of machines, with every output checked. Cores are counted from the first job's end to the last's.

| machines | tasks | seconds | work of each, against 8 | coordinator's cores, mean and peak | each other namenode's | scheduler's |
|---|---|---|---|---|---|---|
| 8 | 1,506 | 7.9, 7.8, 7.5 | 100% | 0.7, 0.8 | 0.2 | 0.1 |
| 32 | 6,000 | 8.0 | 97% | 1.2, 1.4 | 0.5 | 0.2 |
| 128 | 23,976 | 12.1, 10.3, 10.4 | **71%** | 2.4, 3.2 | 1.0 | 0.4 |
| 128, at `f6d2868`, alternately with those | 23,976 | 11.6, 12.3, 11.7 | 65% | 2.5, 3.6 | 0.6 | 0.4 |
| 128 with 4 slots each, and the work of 256 | 47,944 | 20.8 | 74% | 2.5, 3.3 | 1.1 | 0.5 |

In the last row commit p99 was 41 ms, the longest stall 0.13 s, analysts' p99 52 ms and small jobs' 0.8 s. **Those figures of the other rows were lost**, with the driver's files.

**At 128 the limit now seems to be mostly the storage machines' own cores.** Three that we watched were idle for a sixth of the time. Against 8 machines each spent 1.0 s more in its worker, 0.5 s more in the test network's tunnel,
and 1.1 s more idle. The worker was not profiled. We suspect that it pays for its many more connections, and for reduces that fetch little from each of many holders. Next we would profile it, and
have a holder answer for several reduces at once. [Side reads](../side-reads.md) took a patch task from 400 ms to 300; at 8 it takes 215.

Earlier programs ran on other machines each time, so their rows **cannot be compared** with these or with each other. `f6d2868` itself gave 71% on its own machines, and 65% above.

| commit | 8 machines | 32 | 128 | 256 | 500 | work of each at 128, against 8 |
|---|---|---|---|---|---|---|
| `f6d2868` | 10.6, 9.9, 10.0 | 11.6, 10.3 | 16.2, 12.5, 14.4 | 33.3, 33.2 | | 71% |
| `884cf19` | 8.3 | 11.0 | 12.8, 12.6, with 125 of them running | | | 67% |
| `9766a84` | 7.7, 6.8 | 7.2, 8.3, 7.8 | 10.5, 11.1, 10.6 | | | 68% |
| `fe69229` | | | | | 41.0 | |

On 256 the coordinator used 2.5 cores, commit p99 was **1.8 and 0.8 s** and analysts' **272 and 380 ms**; on 500 commit p99 was **7.1 s**.
At 256 [one namenode's machine was unwell, and wide sorts committed large records](../commit-queue.md). The records are now smaller, and 128 machines did that same work in 20.8 s.
But **more than 128 machines have not been run since**, so what their number itself costs is not known.

In the storm every storage machine runs a driver: `pactfs bench storm --scale 0.002 --start-at SECOND` is 12 tasks, the target's share.

| machines | commit | 12 tasks each: seconds until the last ends | worst driver's commit p99 | 120 each | worst p99 |
|---|---|---|---|---|---|
| 8 | `9766a84` | 0.10 | 7 ms | 0.64 | 102 ms |
| 32 | `9766a84` | 0.38 | 77 ms | 1.47 | 417 ms |
| 128 | `9766a84` | 0.76 | 177 ms | 2.75 | 661 ms |
| 125 | `884cf19` | 0.89 | 234 ms | 3.16 | 847 ms |
| 256 | `f6d2868` | 1.52 | 350 ms | **95 drivers were refused**: one user may have 20,000 transactions open | |
| 500, of which we have the reports of 495 | `fe69229` | 0.94 | 286 ms | not run | |

### The troubled night, and a rack lost

Beside the usual troubles, one rack was frozen for good at 60%. Each fault was set off at its share of the tasks done, but at 500 machines by the clock.

| | 128 machines | 128 with 8 slots each, and the work of 500 | 256 | 256 with 4 slots, and the work of 500 | 500 | guard |
|---|---|---|---|---|---|---|
| commit | `66f292a` | `66f292a` | `f6d2868` | `f6d2868` | `fe69229` | |
| machines in the rack | 8 | 8 | 16 | 16 | 31 | |
| seconds, with all 40 outputs right | 14.1 | 64.9 | 31.7 | 78.5 | 50.3 | |
| longest write stall | lost; the paused replica was evicted in 0.6 s | 0.68 s | 0.96 s | **3.4 s** | **14.5 s** | 2 s |
| analysts' p99 | 66 ms | 86 ms | **370 ms** | **1.1 s** | **9.6 s** | 100 ms |
| small jobs' p99 | 0.7 s | 3.5 s | 3.6 s | **16.0 s** | **27.8 s** | 5 s |
| without a coordinator, after it was killed | 0.1 s | 0.2 s | 0.2 s | 1.1 s | **9 s** | |
| the paused name-replica, from waking until a member | 0.2 s | 0.6 s | 2.2 s | **over 10 s** | needed a checkpoint | |
| healthy nodes evicted, given up or suspected | none | **one datanode, for 31 ms** | none | none | none | |

The frozen rack's workers were suspected within 2 s; at `fe69229` it took 16 s to give them up.

### What broke

| at | what | mended by |
|---|---|---|
| 128 | A large sort held the scheduler's lock for seconds. The standby took over, and attempts were lost | finding reduces' input outside the lock |
| 128, 500 | All machines idled for 1 to 3 s while a wide sort was divided | sorting only some samples, `9766a84`, and one pass over each run, `3942377` |
| 128 | Patch tasks wait on 32 reads in turn | **only eased**, by [side reads](../side-reads.md), `8e66865`. [A cache of blocks](../block-cache.md) did not help |
| any | With a rack frozen, each analyst took 300 ms to find that out | [asking another copy sooner](../side-reads.md#a-frozen-rack-and-short-reads), `66f292a` |
| 128 | A name-replica that went on voting was evicted for 0.4 s, since its heartbeats were late | [counting every message as a sign of life](../election.md#a-healthy-member-is-evicted), `9e35912` |
| 484 | With some links lost, reduces were stopped again and again; and each worker called every other | [going round a holder, and crews](../cut-links.md), `55f6234` |
| 256, 500 | Commits queue for seconds | [a cache of extents in the sequencer](../patch-commits.md), `8a9004e`; [smaller records and fuller batches](../commit-queue.md), `f240cea`. Checked with that work, but not on that many machines |
| 500 | A name-replica that was paused for 5 s fell off the 64 MiB of log that was kept | [keeping up to 4 GiB for one that is away](../log-and-catch-up.md#how-much-log-to-keep), `9e35912` |
| 500 | Five workers were given up, and came back, while the quiet night's outputs were being checked | [suspecting a silent worker](../silent-workers.md), `2714ead` |
| any | An idle worker kept up to 200 MiB | returning memory from every thread |

## A crowd on one machine

`verify/crowd` runs 500 datanodes and 500 workers of 12 slots, and kills the coordinator while 6,000 tasks each have a transaction open. It fails if any attempt is interrupted,
any task is handed out again but as a straggler's duplicate, or any worker or scheduler is given up. Unless a row says otherwise the machine had 32 cores, which other tests kept busy;
the crowd itself took the load average to between 500 and 1,400. [The journal](../crowd.md) has the smaller runs and the experiments.

### With a night's tasks

`--night` runs the night's 40 jobs, with its analysts, scaled to 6,000 maps and 7,030 tasks. Each map does its work and then waits, the reduces follow, nothing may be duplicated, and every output is checked.
Each map also makes one read, so that all 6,000 transactions are in use. That used to need `--touch`; the plain form, without the read, is gone.

| program | form | seed | a write after the kill, s | result |
|---|---|---|---|---|
| `35051ea` | `--touch` | 30481874 | 0.54 | **failed**: the scheduler could not reach the coordinator for 69 s, and the driver gave up. The jobs ended after it had gone, unchecked |
| `35051ea` | `--touch` | 2148519396 | 0.37 | passed, 46 s after the maps were let go. Writes stalled for up to **21 s** |
| about `02e7ae0` | plain | 30481874 | 1.10 | **failed**: outputs right, but 190 attempts were cut short for want of the coordinator's answer |
| about `bfbabb7` | `--touch` | 30481874 | 0.71 | **failed**: outputs right, but 118 attempts were interrupted |
| shortly before it | `--touch` | 30481874 | 0.31 | **failed**: a request of the driver's had no answer in a minute |

**That seed has passed only once, with [a trial change](../crowd.md#a-trial-that-is-not-in-the-program) that is not in the program.** The failover is quick; the trouble comes after. A map that has used its transaction, or lasted 30 s as many here do, saves its run in the filesystem. So each reduce of a large job asks the coordinator
where hundreds of runs are, and reads from most datanodes: crews do not bound those connections. The machine opened 400,000 to a million, while the coordinator had no more claim on it than any of the thousand nodes.
Calls that time out are sent again, and the analysts do not slow down, so **the overload can feed itself**. With 320 datanodes and workers, and 250, it passed once each, on other seeds.

### With tasks that write one file

| program | machine | passed | a write after the kill, s | then until publication, s |
|---|---|---|---|---|
| `35051ea` | | 1 of 1 | 0.30 | 8.4 |
| `02e7ae0` | | 3 of 3 | 0.29, 0.23, 0.45 | 7.1, 5.9, 5.2 |
| `f6d2868` | | 3 of 3 | 0.31, 0.26, 0.25 | 9.5, 5.8, 8.5 |
| `99c00c1` | 8 cores and 32 GiB | 6 of 6 | 0.13 to 0.42 | 8.9 to 16.2 |
| before [silent workers were only suspected](../silent-workers.md) | the same | **0 of 3** | 0.15 to 0.39 | 8.7 to 12.3 |

In the runs that passed no worker was even suspected. **The check does not cover namenodes and datanodes.** In one run at `f6d2868`, and one at `02e7ae0`, a healthy coordinator was replaced; no attempt was lost.
In the last four runs a datanode was taken to be down for a while **110, 24, 79 and 12** times, against 4, 6 and none at `f6d2868`, and 190 times in the night that passed. In one later pair on an idle machine, both of which passed, it was 131 times at `f6d2868`, nearly all for silence, and **373** at `ef8a573`, nearly all for a closed connection; that count runs on into the shutdown.
So the older program does it too, but **a regression is not ruled out**. The idle coordinator used 0.15 cores in both.

### What the nodes hold

At `35051ea`, the median node and the largest, in the night that passed. Some 12 to 16 MiB of each is the program's own file, which all share.

| | coordinator's cores | datanode, MiB | worker, MiB | most open files: datanode, worker, namenode |
|---|---|---|---|---|
| idle | **0.12** | 14, 14 | 15, 16 | 14, 18, 542 |
| with all 6,000 open, and the analysts at work | 1.0 | 16, 17 | 42, 59 | 275, 323, 2,149 |
| 40 s after | **0.16** | 15, 16 | 20, 21 | 15, 20, 803 |

Idle datanodes and workers had 6 threads. The most that either kept, in any run since `02e7ae0`, was 19 and 26 MiB; that was after the night that failed, whose last jobs had ended only 26 s before.
On machines of 8 cores, at `99c00c1`, they had kept **31** and **37**. Those machines have not been tried since.

Side by side at `02e7ae0`, with no workers, a coordinator of 3 datanodes used 0.045, 0.047 and 0.048 cores, and one of 500 used 0.119, 0.116 and 0.115. So the heartbeats cost 0.07, and most of the rest is the namenodes' watch on each other.
Why it uses more after work is not known. On the machines of 8 cores it had used 0.04 to 0.07 in all.

## Large namespaces

`pactfs bench namespace` commits files of one or two blocks, with three copies on 500 datanodes. **The block records are synthetic**: the datanodes
report and sign, but hold nothing. 512 callers then choose files by Zipf's law. **Every recovery is under load**: those callers create and remove files flat out.
One more writer commits throughout, and a stall is its longest wait.

At `ef8a573`, on one machine of 32 cores and 125 GiB. Other tests kept it busy, and **that moves the rates more than the size does**. 15 million files is about the most that the 45 GB of disk which we had
could hold, three times over and while one namenode caught up.

| | 1M, twice | 10M | 15M | 1M in one folder | 1M, 64 MiB blocks |
|---|---|---|---|---|---|
| the machine's load | 47 to 51; 82 to 148 | 30 to 58 | 38 to 280 | 33 to 41 | 41 to 52 |
| files loaded a second | 24,800; 12,900 | 24,700 | 20,500 | 33,000 | 23,800 |
| longest stall while loading, s | 0.15; 0.39 | 0.26 | 0.26 | 0.17 | 0.17 |
| commits a second | 40,000; 13,000 | 50,000 | 29,000 | 63,000 | 33,000 |
| stats a second | 77,000; 24,000 | 145,000 | 66,000 | 239,000 | 95,000 |
| peak memory of any namenode, GiB | 1.4; 1.6 | 1.7 | 1.8 | 1.6 | 1.4 |
| disk a file, bytes | 717; 655 | 585 | 566 | 798 | 730 |
| commits a second under the recoveries' load | 22,000; 19,000 | 32,000 | 22,000 | 35,000 | 28,000 |
| failover after kill -9, s | 0.45; 0.42 | 0.36 | 0.62 | 0.36 | 0.37 |
| restart 2 s later, until a member, s | 0.3; 0.4 | 2.3 | 3.4 | 0.7 | 0.5 |
| after a pause of 10 s, until a member, s | 2.1; 0.7 | 14 | 14 | 5.8 | 2.8 |
| ... commits a second meanwhile | 21,000; 15,000 | 14,000 | 12,000 | 27,000 | 32,000 |
| catching up from empty, s | 20; 18 | 280 | 487 | 16 | 16 |
| ... commits a second meanwhile | 21,000; 14,000 | 33,000 | 18,000 | 33,000 | 26,000 |
| ... disk a file afterwards, where it was fetched from | 1,359; 1,063 | **1,764** | **1,444** | 1,578 | 1,278 |
| a dead datanode's copies made again, s, with the 30 s of grace | 35; 35 | 52 | 59 | 35 | 51 |
| longest stall in any recovery, s | 0.63; 0.65 | 0.66 | 0.63 | 0.63 | 0.60 |

Listing the million names took 2.2 s. A pause stalls writes for 0.6 s, until the silent member is evicted.

**Catching up.** Flat out, commits can come nearly as fast as a store can take them, so the coordinator [slows them](../log-and-catch-up.md#catching-up-under-load) to half of what the one that is behind can take.
One on 0.6 of a core, which before had only fallen further behind, was a member 12 s after its pause, and 49 s after starting empty at a million files. One with less than about a third of the load's speed **still waits for the load to ease**.

**The namenode that serves a checkpoint grows** by all that it writes meanwhile: 11 GiB at 10 million files, and 12 at 15 million. It uses that space again, but its file did not shrink.

**A cold cache.** All of these stores fitted in memory. At `f6d2868`, with 10 million files and the kernel's cache emptied, stats went at 42,000, 75,000 and 166,000 a second in the first three 5 s.
With an older store, 25 million files and 16 GiB, they fell from 58,000 to 16,000. So give namenodes memory enough to cache the store, and expect a new coordinator to be slow until it has.
[The journal](../scale.md#large-namespaces-on-earlier-programs) has those runs.

## Sizing for 3 PB and 1,000 machines

Everything in the last column is **extrapolated**, for 100 million files and 150 million blocks of up to 64 MiB. What was measured is from
the runs above, and from [earlier ones](../scale.md#large-namespaces-on-earlier-programs) for the ranges, catching up under little load, and the last row.

| | measured | extrapolated |
|---|---|---|
| a namenode's disk | 566 bytes a file, at 15 million; up to 1,764 after serving a checkpoint under full load | 60 GB, and 180 or more after serving one; give it 400 GB of SSD |
| its memory | 1.8 GiB at 15 million files; 2.5 GiB under the work of 500 machines | the same, and 128 GiB in all so that the kernel caches the store |
| catching up from empty | 28 to 32 s for each million files under full load; 19 s under little | half an hour to an hour, during which the loss of another namenode stops service |
| an absence that the log covers | 27 batches a second, of about 1 MiB if full, under the work of 500 machines | two and a half minutes at that rate, and longer in proportion under less |
| failover | 0.15 to 0.62 s | the same |
| heartbeats | 0.07 cores for 500 datanodes on a busy machine, beside 0.05 with hardly any | twice the first |
| the coordinator under jobs | at most 2,300 tasks a second, on 2.5 cores, with a quiet night's waits within their guards | 12,000 slots with tasks of 30 s are 400 a second. Keep tasks above 15 s, and give it 16 cores |
| the scheduler | 0.7 cores and 1.7 GiB for 94,000 tasks in 40 jobs | 24 bytes for each pair of a map and a reduce: 24 GB for 100,000 by 10,000 |
| a storage machine | | 9 TB at three copies, before compression; 450,000 copies |
| one lost for good | 490 copies a second with 500 machines, on the coordinator's side | 3 to 8 minutes |

One transaction holds about 60,000 files.
