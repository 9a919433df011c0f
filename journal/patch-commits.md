# Commits that patch a shared file

## The problem

On 500 machines commits queued for 7 s, and [the same queue forms on one machine](scale.md#the-sequencer-on-one-machine): 1,000 transactions at once, each locating and
then writing 32 ranges of one of eight files of 1 GiB. The sequencer's one thread was full. About 70% of its time went to scanning extents, 32 times to validate and
32 times more to see what is overwritten. Each scan seeks in up to 16 batches in flight, in the store's layers and in its B-tree, to return one row.

## Options

Only the first and the last were built; the rest is reasoned, not measured.

- **Cheaper scans** (747902e, of a branch that is gone): let go of all decided batches at once, and fetch no row beyond a range's end. It gave 38% more.
  Both changes are part of what we kept.
- **Use validation's scans again.** It halves them at best, and does nothing for a write that read nothing.
- **Scan in parallel before queueing**, and have the sequencer check only what changed since. It must then index every recent write of an extent by range, for as far
  back as the queue is long, and fall back when it cannot tell. That index costs about what a cache does, and brings races that a cache has not.
- **One index of all rows in flight.** Seeking in the batches was a tenth of the time; the store was the rest.
- **A cache of the newest extents, in the sequencer** (chosen). The sequencer writes every row, so it can keep a cache exact with no lock and no race. Extents never overlap, so a cached one that holds
  an offset is the whole answer there, and the cache need not remember which ranges it knows. A miss scans, and keeps what it finds for the overwriting. A patch cuts an extent
  in three, and those stay cached, so a file costs one scan for each extent that it began with.

The rule of validation is untouched: it gets the same rows from elsewhere. A point read also skips the batches in flight that the [filter of recent writes](concurrency-control.md) rules out.

## The result

Alternately on a quiet machine of 32 cores. The driver is a throwaway, and checks only that each commit succeeds. 884cf19 also has the store's flush on several threads.

| | before (444219b) | after (884cf19) |
|---|---|---|
| patch commits a second, over the first 8 s | 1,401, 1,430, 1,360 | **3,314, 3,700, 3,807** |
| a commit's wait in the eighth second, ms | 734, 727, 772 | 288, 230, 189 |
| `bench meta`, thousands a second: creates | 82, 87, 84 | 84, 92, 89 |
| renames | 86, 93, 88 | 89, 98, 93 |
| stats | 323, 330, 338 | 359, 360, 366 |

That is 2.6 times, against the 3 to 5 that we hoped for. The first run fell to 2,330 in its next two seconds, and the work ran out after about ten, so the rate over minutes is not known.
The loss of renames that held 747902e back did not show. The sequencer and the flush are now both nearly full. Validation is 16% of the sequencer's time, and the rest is spread over writing a hundred rows for each commit.
Cutting those rows' keys and values from one shared buffer might save a seventh of it. That was built but never timed, and so not kept.

## What went wrong

The first cache held a million extents. On a machine at a load of 45 to 75 it gave 1,760 to 2,330 commits a second against about 620, and then **fell to 550 to 1,150** once
the files had been cut into more than that. A night on 500 machines makes some 1.1 million (reasoned from its tasks), so it now holds two million, about 256 MiB. Beyond that, and on files
that were fragmented before a failover, a range costs one scan where it cost two. A hole is never cached.

## How it is checked

With debug assertions, as in the simulator, every hit is compared with a scan. We also planted five mistakes and ran the namespace's tests without that comparison: a removal not reported, a wrong position,
a hole taken for the next extent, one batch too many skipped, and the cache kept after a commit is taken back. Each was caught, the last only by the test written for it.
With the first of them the simulator failed 15 seeds of 117, so its workload reaches the cache. Without any, 5,000 seeds passed.
