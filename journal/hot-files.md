# Tasks that wait: a cache of hot files, and deferred steps in new folders

## The problem

The [account of the night](lending-slots.md) said that patch and scatter attempts were open for two thirds of all attempts' time, and used little CPU.
It did not say what they waited for. So we logged every step of every attempt in one troubled night (seed 7, e9bd3a6, a 32-core Intel machine with little else running).

| milliseconds for each attempt | patch | scatter |
|---|---|---|
| starting the command, up to its first call | 5 | 8 |
| waiting for a namenode or a datanode | **55**: 32 reads, each located and then fetched, and a first write | **12**: one `mkdir`, four `put` and four `mv` |
| between the task and its worker, with the task's own work and processes | 26: 64 calls | 19 |
| after the slot was given up: uploading and committing | 27 | 42 |
| seconds for which all of them held slots, of 203 | 89 | 42 |

**We had misread "open".** Half of a scatter attempt's time comes after its slot is free, and most of that is a few commits that wait out the night's two faults: the median commit took 5 ms.
The slots are held by patch tasks' reads.

The log also showed that half of those reads went to the coordinator, though in a quiet night all but each task's first are [side reads](side-reads.md). From reading the code we blame
the election: a namenode that answered "not a member" was shunned for 5 s, like one that had not answered. That answer now counts as declining, which is forgotten in a second.

To see what could be won, a trial build answered patch tasks' reads with zeros and scatter tasks' steps with "done". That night took 5.6 s against 7.1. So no design for these waits can give over 1.27 times.

## Patch: the options

| option | why not, or why |
|---|---|
| Hand each transaction the file's block map (reasoned) | The largest file ends with some 30,000 extents, of which a task wants 32. Its tickets last 10 s. |
| One map for each worker, brought up to date by changes (reasoned) | It saves locating and not fetching. New tickets mean fetching the whole map again. |
| [Cache blocks](block-cache.md) | It saves fetching and not locating. And tickets now name byte ranges, so a read's ticket no longer opens its block. |
| **Cache the file's bytes, and drop those that are overwritten** | It saves both trips, and needs no tickets once the bytes are there. |

The coordinator keeps an invalidation log (until [file maps](file-maps.md) replaced it) of the ranges that its last 4,096 changes to files overwrote. A transaction asks once for each file what has been overwritten
since the cache last heard, in place of its first locate. Asking by scanning the extents' versions would need no log, and would survive a failover, but costs in proportion to the file (reasoned).

**What made it small** is that side reads had done the hard part. A cached read is a read of the bare snapshot, so it is allowed by the same rule and validated by the same `HasRead`.
A region is fetched by a side read of 1 MiB. The only new claim is that certain bytes are the file's from one position to another.

**It does nothing on many machines, and must cost nothing there.** At 128 machines a worker reads each MiB of a patched file about once (reasoned), so no cache can help, and the list of what is overwritten would be long.
A file is therefore revalidated and cached only once its reads have returned three times to the average region. The worst size is where a worker reads each MiB five or six times. By arithmetic the reads then cost
two fifths more CPU, which is 2% of a night. That was not measured.

**So side reads stay.** Where the cache cannot help, each read must be located, and [without side reads](task-cost.md#side-reads-stay) that is 1.6 of the coordinator's 8 cores at 500 machines.

In a troubled night the cache served 78% of the patch tasks' reads. It starts again after the failover, since a new coordinator has no log.

## Scatter: steps that cannot fail

We had [declined](task-cost.md#what-we-did-not-build-or-keep) to predict operations in the client, as a second model of the namespace. But in a folder that the transaction has just made, the model is a set of names:
nobody else can see the folder, and its owner may do anything there. [`new_folders.rs`](../crates/access/client/src/txn/new_folders.rs) follows six operations, and forgets everything at any other.
The coordinator still runs each step, so a wrong prediction could only cost the transaction. A scatter task now makes one call before its commit where it made nine, besides asking for tickets. That holds on any number of machines.

It does not help after `mkdir -p`, which does not say whether the folder is new.

## The result

Troubled nights on one virtual machine with 32 AMD EPYC processors, in turn, with switches in a trial build of ceeb3f2 that was never on main. The host was noisy, most of all in the first round, so only neighbours compare.

| seconds | seed 7 | seed 11 | idle core-seconds, median | namenodes' CPU seconds, median |
|---|---|---|---|---|
| neither | 15.69, 12.25, 11.83 | 14.07, 11.34, 12.75 | 106 | 19 |
| deferred steps | 14.42, 11.91, 12.10 | | 100 | 19 |
| **those and the cache** | **11.78, 10.74, 11.70** | **11.83, 10.61, 11.30** | 81 | 15 |
| those, and a task does not wait for a write's answer | | 10.87, 11.28, 12.02 | 76 | 16 |

Both together won all six pairs, by 1 to 25%, and **the median fell by 8%**, from 12.5 s to 11.5. That is a third of what the trial with zeros promised, and far from the goal of 1.4 times.
The deferred steps alone showed no clear gain here. We keep them for the calls that they spare the one coordinator, and for networks on which a call takes milliseconds. We did not time them on one.

**A wrong guess:** that the cache would save the workers and datanodes CPU. It did not show. Each worker now fetches the whole of each patched file into fresh memory, which seems to cost what the small reads did.
The gain is in fewer idle processors. They are still busy for 270 core-seconds, over half of that in the kernel, and that is now the limit.

**Not waiting for a write's answer** would halve a patch task's calls to its worker. The trial simply did not wait, which is unsound, and so is the best that it could give. It gave nothing that we could measure, so we did not build it.
A sound form would post writes on a socket that the owner drains before any other step, and revokes with `shutdown`, after which a send fails and all that was sent can still be read.

## What is left

On hundreds of machines each of a patch task's reads still takes two round trips in a row. One way to save the first (reasoned): keep the map of the file as it was cloned, and give each transaction a bitmap of the pages that have been
overwritten since. That is about as many bytes as its 32 locates. But tickets for the old map would open overwritten bytes, and they last only 10 s.

## How it is checked

- A random test gives each step to the predictor and to the real namespace, with links and odd modes, and requires that every step called certain succeeds.
- We planted four mistakes in the cache and its log. The simulator found them at seeds 140, 171 and 1890, and **missed one** in 3,000 seeds: its files nearly all have holes, and those are not cached.
  Some simulated clients now keep rereading one file and writing it whole. The four are then found at seeds 0, 0, 3 and 56.
- A [test](../crates/app/cli/tests/program/caching.rs) reads from the cache while every datanode is paused, and then across overwrites, a truncate, a rename, a stranger and a failover.
- Two fault runs of 1.5 minutes held every promise: seed 1 before the change to leases below, and seed 2 at 5165d93. The cache has had no independent review.
- A third of the seeds have no cache, so that it does not hide mistakes in side reads. The four planted in those are still found.

Drawing one more setting gave every seed a new story, and two scripted tests of full disks then hung. Their seed now had a lease of 2.3 s, which a site cannot choose, and workers renewed every 2 s whatever the lease,
so no long task could finish. The coordinator now tells a client its lease, and the client renews four times in one at least. The tests are unchanged.
