# Testing at scale, and what it changed

The figures are in [docs/operating/sizing.md](../docs/operating/sizing.md). This is how they were got, and where we guessed wrong.

## Data for 500 machines

A night for 500 machines has 78 GiB of input, and one driver makes and stores about 150 MB a second. We weighed several
drivers against a job (reasoned, not measured). Drivers would need a way to be started and to pool their tallies, which a job
already has. So making a file and reading an output became *errands*, which the driver does itself or hands to workers as a job.
On 128 machines that made 20 GiB in 8 s and checked the outputs in 4 s.

The patched file had been checked by one hash of all its bytes, which nobody can compute in pieces. It is now a sum of digests, one for
each 8 KiB cell and its number. A test flips, adds, drops and moves bytes, and each is caught. With `--spread` the engine under test carries
the findings, so the driver insists on exactly one for each errand, and does the comparing itself.

## Block records without blocks

Clones share block rows, so they would have left out the copy index, which the [store's journal](database.md) suspects of slowing
the load. Writing rows straight into a store would have left out the commit. Instead 500 *phantom* datanodes report and sign receipts
like real ones, and hold nothing. Everything on the namenodes is then real, repair included.

## The scheduler gave way first

We expected the coordinator to be the limit, and planned to move reads to the replicas. At 128 machines it used 2 of its 8 cores.
But in the first night there the standby scheduler took over from a healthy one, and in two of the next three nights workers' calls
timed out and attempts were lost. The scheduler had sat at exactly one core for 3 s, and a profile had `memcmp` and its caller at over 40%.

Handing out one reduce of a sort searched every map's samples twice, under the board's lock and out of the cache. That is maps times reduces: nothing
at 6,000 tasks, and sixteen times as much at 24,000. Now `Routes::new`, which already ran outside the lock, does all the searching, one run at a time.
The scheduler also got four threads. The night of seed 1 went from 17.7 s to 14.9 s, and none of the four quiet nights that followed at that size lost an attempt.
The price is 24 bytes for each pair of a map and a reduce that have lines in common. Only speed shows the fault itself, so its test checks that the routes keep nothing that could be searched.

## Not the shuffle, at 128

We then blamed the shuffle, where each reduce asks every worker. The timeline said otherwise: reduces took 12% of the slots' time,
and patch tasks 42%, for 7 ms of processor each. A patch task makes 32 reads in turn, each of which goes to the coordinator and then to a datanode.
Four slots to a core in place of two gained 10% at 128 machines and lost 7% at 8. Handing a task its block map would remove half of those trips; we have not built it.

## The shuffle, at 484

The first night there crawled once its reduces began, and one machine had opened 22,800 connections. We blamed the worker's 128 channels, which a reduce that asks
483 peers in turn nearly always misses. A trial build with 1,024 reached 85% in 90 s against 106, and then crawled too, so it was not kept.

Only then did we read the counters: 297,522 interrupted attempts. The test network had lost some links of about ten machines. From the code, not from a trace:
one starved reduce strikes a holder off, which stops every reduce of that job that still lacks its input; the runs are recomputed, perhaps on another such
worker; and a job with runs on all machines nearly always has one that somebody cannot reach. A run is saved only when it is lost a second time, and that
is too slow a way out for thousands of runs. [cut-links.md](cut-links.md) says how it was mended.

## At 500

The night now finishes there, at the first try and with links lost again. It runs no more tasks a second than at 128, but for another reason. At 128 every slot is full of a task
that waits for round trips. At 500 over 8,000 attempts are waiting to commit, while an analyst's read has a p99 of 69 ms.

We had expected the store's flush to be that limit, and had a build ready that syncs it a few MiB at a time. But the other name-replicas, which flush just as much, used under a core
on average. In the troubled night only 74 batches left a second, against 330 at 128. That points at the sequencer. Our one profile was taken too late in the night to say, so it is **not shown**.

The troubled night found something that smaller ones cannot. Five seconds of commits at that rate are more than the 64 MiB of log that is kept, so the paused name-replica needed a checkpoint,
and was not back when the coordinator was killed 7 s later. It then fetched another from the start. [log-and-catch-up.md](log-and-catch-up.md#how-much-log-to-keep) has the cure.

We also saw 282 sessions expire in the quiet night, with no attempt lost. Their ids were consecutive, and came after the 4,000 that 500 workers need for 8 users. Opening a session is a commit, so it waited
in the same queue; after 3 s the client asked again, and the first session was left unused until its lease ran out. That is from the ids and the code, not from a trace. Such a session holds nothing, so we left it, and the log
now says how many transactions a session had when it expired.

## Back on many machines

Starting machines had become slow: 330 s for 134, and 576 s for 262, all of it paid for. So 500 could not be had again, and we ran 256, and then 500 machines' work on those.

The first attempt, at 884cf19, was largely wasted by our own script. Three machines never got the program, and before each night it waited 75 s for them. That left two nights at 128 and one
each at 8 and 32. In the one at 32 a patch task took 341 ms where it had once taken 200, and we blamed the [cache of blocks](block-cache.md). Without the cache it took 323 and 293, on other machines. So that guess is unsupported.

We had expected the cheaper patch commits to raise the ceiling, and they did not show: 1,670 tasks a second at 128 and 1,440 at 256, against 2,270 before. Everything was slower on these machines, the night on 8 by 40%.
The right experiment was the old program and the new, alternately, on the same machines, and **we did not run it**. A profile of the coordinator at 256, this time taken during the night, is flat: the largest function, allocation, has 3% of the machine, and
the tunnel with the kernel's threads that serve it has 14%. It cannot show a full sequencer, which moves from thread to thread.

The cures for the faults did show. Nothing healthy was evicted or suspected in twelve nights, though that is few against a fault that came once in six. The paused name-replica needed no checkpoint. But under the work of 500 it did not catch up
in the 10 s before the coordinator was killed: a store takes batches little faster than a saturated coordinator makes them. The coordinator has since learned to [yield to it](log-and-catch-up.md#catching-up-under-load).

## 128 once more

At 66f292a we did run the old program and the new alternately, on 128 machines; [side-reads.md](side-reads.md) has the result. Two mistakes of ours cost figures. The driver's files were too large to be copied back, and we had released
the machines before we noticed, so of most nights only the seconds remain. And we had watched the processors of only three storage machines, and profiled none, so the worker's extra second is unexplained.

We had expected that sparing the coordinator would bring each machine to 80% of its work at 8. It came to 71%, from 65% on the same machines. Patch tasks had been two thirds of the loss in *slot time*, but much of the time that they
gave back could not be used, since the machines' one core was by then busy.

## The sequencer, on one machine

Afterwards we made that queue on one machine, with a throwaway driver and no tasks: 1,000 transactions at once, each locating and then writing 32 ranges of one of eight files of
1 GiB. At 799c8c8 commits waited a second and went at about 900 a second, with **the sequencer's thread 95% busy**. The night on 500 machines made some 400 such commits a second among its
others, on slower processors, so this is very likely its limit too. Most of the thread's time went to scanning extents: 32 scans to validate, and the same 32 again to see what is
overwritten, each through the store's layers and up to 16 batches in flight. The thread that flushes the store was fully busy as well, and would be next.

Commit 747902e settled all decided batches at once and fetched no extent beyond a range's end. Alternately, on a machine at load 15 to 20, it made 1,198 and 1,203
commits a second against 878 and 861. But `bench meta` then gave fewer renames (72, 63 and 62 thousand against 83, 82 and 76), and it came after the fault check's last run had begun, so we held it back.
[patch-commits.md](patch-commits.md) says how the scans were done away with. Both changes went in with that.

## A wide sort's ranges

In one night at 128, for a second only 41 slots of 256 were busy, and the scheduler ran at just over a core. From the code: it sorted every sample of every map to choose the ranges,
and samples grow as maps times reduces. It now takes about 1,024 for each range, starting elsewhere in each run. That night went from 11.4 s to 10.5 s, one run each, and the gap
was gone. Locating each range in each run still grows the same way, and is the likely cause of a gap of 3 s at 500.

We then timed that step by itself, with a throwaway test: 8,000 runs of 1,536 samples, and 1,800 ranges. Each pair cost two binary searches, and a write to another of 1,800 lists. Since 3942377 one pass over a run's samples finds all of its ranges,
128 runs are walked side by side so that the answers are written in order, and four threads share the runs. The samples are sorted by a digit kept beside each. Alternately, on a machine at load 50, with new keys each time and the same routes from both:

| seconds | before | 3942377 |
|---|---|---|
| choosing the ranges | 1.54, 1.78, 2.49 | 0.57, 0.54, 0.57 |
| all of it | 7.05, 8.61, 9.65 | **1.37, 1.62, 1.65** |

It still grows as maps times reduces, in time and in memory. Leaving the search to the holders would end that, but a reduce could then not know its input's size before fetching it, and a saved run has no holder (reasoned, not built).

## Large namespaces, on earlier programs

[runs/scale.md](runs/scale.md#large-namespaces) has the present figures.

At `f6d2868`, on one machine of 32 cores and 125 GiB that other tests kept at a load of 27 to 52, with 1 MiB blocks:

| | 1M | 10M |
|---|---|---|
| files loaded a second | 34,500 | 27,300 |
| longest stall while loading, s | 0.12 | 0.21 |
| commits a second | 52,000 | 34,000 |
| stats a second, in rounds of 5 s | 142,000 | 77,000, 142,000 |
| ... after a restart with the kernel's cache emptied | | **42,000**, 75,000, 166,000, 171,000 |
| peak memory, GiB | 1.5 | 1.7 |
| disk a file, bytes | 741 | 564 |
| failover after kill -9, s | 0.27 | 0.51 |
| restart until a member, s | 0.34 | 0.56 |
| catching up from empty, s | 18 | 194 |
| a dead datanode's copies made again, s, with the 30 s of grace | 34 | 45 |

The recoveries had only one writer as load. Under `bench meta`, catching up from empty was tried once, with only a few hundred thousand files, and took 3 s.
The rest is from [an older store](database.md).

Two sets of four machines, each with 4 cores and 16 GiB, and 1 MiB blocks. A namenode's disk had room for little more than 25 million files.

| | 1M | 15M | 25M | 1M | 15M |
|---|---|---|---|---|---|
| commit | `9370cbd` | the same | the same | `f04ae25` | the same |
| files loaded a second | 31,900 | 29,200 | 29,300 | 30,700 | 31,900 |
| longest stall while loading, s | 0.5 | 1.1 | **3.5** | 0.2 | 0.7 |
| commits a second | 38,000 | 29,000 | 28,000 | 50,000 | 42,000 |
| stats a second, in the first 10 s | 58,000 | **25,000** | **16,000** | 84,000 | 59,000 |
| in the fourth 10 s | | | | 100,000 | 76,000 |
| a dead datanode's copies made again, s, with the 30 s of grace | 34 | 55 | 69 | 34 | 50 |

At 15 million the store is about as large as the memory left to cache it. A stat of a file that is not cached reads about three pages, and these disks gave about 20,000 a second.
With the kernel's cache emptied, the second set made 21,000, 26,000 and 37,000 stats a second in its first three 8 s. The store did not change between the two sets,
so **we do not count the better one as a cure**. Give namenodes memory enough to cache the store, and expect a new coordinator to be slow until it has.

These are earlier still, from builds shortly before `285fe23` and `62ade60`:

| | 1M | 3M | 1M in one folder | 1M | 10M | 15M |
|---|---|---|---|---|---|---|
| machines | one of 8 cores | the same | the same | 4 of 4 cores, 16 GiB | the same | the same |
| block size | 1 MiB | 1 MiB | 1 MiB | 64 MiB | 64 MiB | 64 MiB |
| files loaded a second | 42,700 | 40,300 | 44,300 | 41,800 | 38,300 | 34,800 |
| longest stall while loading, s | 0.3 | 0.4 | 0.4 | 0.2 | 1.8 | 1.0 |
| commits a second | 65,000 | 57,000 | 68,000 | 52,000 | 47,000 | 30,000 |
| stats a second | 155,000 | 122,000 | 202,000 | 63,000 | 44,000 | **18,000** |
| peak memory, GiB | 2.1 | 2.3 | 2.2 | | 2.3 | 2.3 |
| disk a file, bytes | 1,007 | 916 | 994 | | 877 | 867 |
| failover after kill -9, s | 0.16 | 0.18 | 0.15 | | 0.55† | 0.32 |
| restart until a member, s | 0.15 | 0.43 | 0.13 | | 1.5† | 0.16 |
| catching up from empty, s | 9.6 | 29 | 10 | | | 258 |
| a dead datanode's copies made again, s, after the grace | 4.2 | 6.7 | 4.1 | 21 | 185 | |

† Between 10 and 15 million, while loading at full speed. The other recoveries had only the one writer as load.

Listing the million names took 1.8 s. With 64 MiB blocks repair is held to the 64 MiB a second that each datanode may fetch, and stalled no write for over 0.14 s.
The run at 15 million gave 25 s for it, which that limit rules out, so we have left it out; `status` could then say too soon that a repair was over.
A quarter night on one machine of 8 cores took 6.6 s with 64 MiB blocks and 6.8 s with 1 MiB.

## Stats on a store larger than memory

We guessed that a few threads, each waiting for the disk, were the limit, and that the kernel's 8 MiB of read-ahead made it worse. Each variant started from an empty cache, one run each:

| 25 million files, stats a second in the first 10 s | |
|---|---|
| as it is | 17,400 |
| no read-ahead | 19,300 |
| and a read that must wait hands its thread's other tasks to another thread | 19,000, and 17,300 with the flush synced every 4 MiB |

Both guesses were wrong. With more threads the reads only queued for longer, so the disk was the limit; and the kernel had been reading 5 KiB at a time anyway. A stat needs three leaves: the name, the
inode and the size. So we tried warming the cache faster, by reading around each miss:

| 15 million files | coordinator | stats a second, in three rounds of 8 s | GB that it read |
|---|---|---|---|
| as it is | nn1 | 20,700, 26,000, 36,600 | 4.1 |
| 16 KiB around | nn2 | 24,800, 53,200, 63,200 | 9.6 |
| 64 KiB | nn2 | 27,100, 54,800, 65,000 | 12.7 |
| 256 KiB | nn1 | 19,200, 44,400, 55,800 | 12.3 |

That looks like a gain, but it is one run each on two different machines, and on a store many times the memory it would evict more than it brings. **None of these was kept.**
Next would be to measure 16 KiB properly, and to keep a file's size in its inode's leaf, which [has since been done](disk-waits.md#a-size-next-to-its-inode).

One run found a worse fault by accident. All 500 datanodes had been away for longer than the grace, and when they returned **a write waited 9.3 s**. Each wanted its inventory flat out, and
slices were read from the cold disk under one lock, on the threads that serve commits. A power cut would do the same. Slices are now read on other threads, two at a time, and a datanode that cannot have
one within a tick is answered without. The cause is from reading the code, and the cure **has not been measured**. A test holds the disk still, and checks that only two datanodes wait for it while a commit goes by.

## Idle memory

After a small night on 4 datanodes and 2 workers, and 25 s of rest (resident MiB, on a busy machine, one run each):

| | datanodes | workers |
|---|---|---|
| before | 53 to 74 | 171 to 208 |
| the main thread asks mimalloc to collect, every 5 s | 52 to 68 | 60 to 62 |
| every runtime thread does, by force, every 10 s | 26 to 30 | 22 to 23 |

mimalloc returns memory only while allocating, and a thread only its own pages. Namenodes are left out, since forcing it walks the heap.

## The crowd on 8 cores

The first run of `verify/crowd` ended before its fault: while 6,000 tasks started, at a load of 280, a `pactfs status` that the script was polling
got no answer. For a while the script was made to poll on, which was wrong of us; it fails again now, and we looked for the cause instead.
The kernel there shares the processor out by session, and each of the 1,000 nodes is one.

| tried, on one machine of 8 cores | slowest `status` | after the coordinator is killed | interrupted attempts |
|---|---|---|---|
| nothing, twice | not timed; 3.2 s | 22 s, 22 s | 506; none, once a repeated commit no longer seemed to have expired |
| namenodes, arbiters and schedulers weigh as 28 sessions each | **no answer** | | |
| all workers together weigh as 7 sessions, three times | 9.3 s; 1.0 s; not kept | **166 s, 80 s, 61 s** | **101,899; 7,193; 23,261** |

We had guessed that the namenodes were starved. The second row says otherwise: they hung up on a `status` that had not finished its handshake, so it is
the command itself that gets a thousandth of the machine. The third is what happens when workers are slower than the scheduler that times them.
Neither was kept. The real fault was that `status` gave up after 2 s, and asked whether the cluster was running. Now it does so only if
every namenode refuses, and while they are silent it asks again, for 14 s.

Then `status` was always answered, but three runs of three still lost attempts: 1,136, 18 and 2. In the worst, after the coordinator was killed, every worker enrolled again within two seconds,
and 111 were given up for 1.2 s of silence. Running their tasks again only adds to such a *crush*. So when more than an eighth of the workers, and more than 16, are late at once, the scheduler
allows 10 s. Of three runs since, two passed, and **one failed**, having given up one worker. The price showed at 500 machines, where a rack that froze during
an outage was given up after 16 s. That rule is gone; [silent-workers.md](silent-workers.md) says what took its place.

Tasks now also run at a niceness of 5, below their worker's. On 32 machines of one core, two nights each took 11.2 and 10.7 s at 0, 11.6 and 9.8 s at 5,
and 11.2 and 10.0 s at 19, which is no difference; but the needless duplicates were 9 and 5, then 2 and 0, then none. 19 would leave tasks nothing on a busy machine.

## Costs that grew

These were found by reading, and the choices are reasoned, not measured.

| cost | at the target | what we did |
|---|---|---|
| A batch that made or deleted a named snapshot pinned all of them again, in the sequencer | up to 20,000 rows, twice for each job | it pins only the names that it changed |
| Compaction looked at every open transaction, in the sequencer | 6,000 locks for each block that it rewrote | it looks before it queues; an older answer only merges fewer rows |
| A takeover reads a row for each open session and named snapshot | some thousands, and at most 20,000 snapshots | left: it does not grow with the files, and the crowd's failover takes 0.1 to 0.5 s |
