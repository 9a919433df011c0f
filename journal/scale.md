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
The price is 24 bytes for each pair of a map and a reduce that have lines in common. No test holds this, since only speed shows it.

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
is too slow a way out for thousands of runs. Untried: have a holder that one reduce cannot reach save its runs, and stop nobody; or let a job
fall back to the filesystem after a few starved reduces. Either needs a test that cuts links between some pairs of many workers.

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
got no answer. That is a finding: nothing gives namenodes the processor before tasks on their machine. The script now says so and polls on,
which is less strict before the fault, and as strict after it. In the second run every `status` was answered. It had every answer right, and no task was tried again,
but it still **exits 1**: 173 attempts were reported as interrupted. Those that we looked at had lost to a duplicate a moment before.
We suspect that a commit which lost its conflict was sent again, and answered as expired. We left the script's demand as it is.

Later we tested the suspicion. Without the ledger's `refused` bit, a repeat of a commit that lost is indeed told `expired`; with it, `conflict`, whether it comes
during the decision, after it, or to a successor. The bit had landed (5af1a9d) minutes before that run, and we do not know which build the run used.
A quarter of the crowd, 1,500 tasks on 4 cores, then passed, with 166 duplicates and nothing interrupted. On 3 cores that others were using too it failed in five runs
of five, two without the bit and three with it, and on one core the job did not finish. In the one of those runs whose log we read, no attempt had expired: the scheduler had
given up on starved workers 61 times and counted 738 attempts as interrupted, all but one of which carried on. The full size has not been run again.
