# Testing at scale, and what it changed

The figures are in [docs/scale.md](../docs/scale.md). This is how they were got, and where we guessed wrong.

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

## Idle memory

After a small night on 4 datanodes and 2 workers, and 25 s of rest (resident MiB, on a busy machine, one run each):

| | datanodes | workers |
|---|---|---|
| before | 53 to 74 | 171 to 208 |
| the main thread asks mimalloc to collect, every 5 s | 52 to 68 | 60 to 62 |
| every runtime thread does, by force, every 10 s | 26 to 30 | 22 to 23 |

mimalloc returns memory only while allocating, and a thread only its own pages. Namenodes are left out, since forcing it walks the heap.

## The crowd on 8 cores

The first run of `scripts/crowd` ended before its fault: while 6,000 tasks started, at a load of 280, a `pactfs status` that the script was polling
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

Tasks now also run at a niceness of 5, below their worker's. On 32 machines of one core, two nights each took 11.2 and 10.7 s at 0, 11.6 and 9.8 s at 5,
and 11.2 and 10.0 s at 19, which is no difference; but the needless duplicates were 9 and 5, then 2 and 0, then none. 19 would leave tasks nothing on a busy machine.

## Costs that grew

These were found by reading, and the choices are reasoned, not measured.

| cost | at the target | what we did |
|---|---|---|
| A batch that made or deleted a named snapshot pinned all of them again, in the sequencer | up to 20,000 rows, twice for each job | it pins only the names that it changed |
| Compaction looked at every open transaction, in the sequencer | 6,000 locks for each block that it rewrote | it looks before it queues; an older answer only merges fewer rows |
| A takeover reads a row for each open session and named snapshot | some thousands, and at most 20,000 snapshots | left: it does not grow with the files, and the crowd's failover takes 0.1 to 0.5 s |
