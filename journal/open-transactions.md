# Six thousand large transactions in one coordinator

## The problem

One user's open transactions could hold 1 GiB, by an estimate, and whichever passed that was aborted. 6,000 of them got to 700 scattered writes each. A job's tasks were
then started again into the same limit, and aborted one another. The goal is 5,000 writes each, with the coordinator within 8 GiB and killed halfway. `verify/writers` runs that.

The figures here are from single runs on a machine of 32 cores that other work kept fully busy.

## What a write takes

| | before, from the sizes of the types | now, measured |
|---|---|---|
| in the coordinator | about 200 bytes | 126: 3,634 MiB for 30 million |
| in the client, with its 8 bytes of data | over 300 | about 130: 99 MiB for 250,000, and 131 for 500,000 |

The coordinator kept each write twice, as an edit and as an extent, each with a block's id of 24 bytes. Both now hold a place in a list of the file's blocks.
The client kept its log as structures, and now keeps it encoded. We did not shrink the map of rewrites, which is a third of what is left.

The old estimate counted what a row adds to a batch, which is far less than it takes in a B-tree. The new one counts the maps. With a budget of 3 GiB, of which one user gets 2.25,
300 tasks that each copied 50,000 files kept the whole coordinator within 3.0 GiB.

## Past the budget

| option | verdict |
|---|---|
| Abort, as before | Hours of work are lost, and the retry meets the same limit. |
| The scheduler starts fewer tasks | It cannot know how large a task will grow, and transactions outside jobs escape it. Not built. |
| Wait, and let the oldest exceed the budget | The oldest may sleep for hours, or its program may be waiting for a younger one. Not built. |
| Spill to the coordinator's disk | A second stored form of every structure, on the disk that commits wait for. Not built. |
| **Wait, and evict** | The client has a log already. To drop a transaction and keep its snapshot is a failover for that one alone, which old clients can ride out too. |

A transaction reserves what it is expected to hold, and an evicted one all that it held, so a replay does not run out halfway. The oldest waiter evicts its user's youngest once those have stood still for 2 s,
and anybody evicts what has been idle for 20 s. So tasks that are mostly idle, and far too large together, do get replayed again and again, at no more than a budget's worth in 20 s.
Users share the budget by dynamic thresholds, as the ports of a switch do, which needs no count of the users.

A request that must wait is answered at once, and its client asks again. Held in the coordinator, thousands would fill their connections, and keep out the commits that free memory.

With that budget of 3 GiB, 244 of the 300 tasks had ended when we stopped looking after 155 s, and none had been started twice.

The simulator's `--cramped` failed 3 of its first 600 seeds, all by hanging. We had spared from eviction whatever had asked to commit, and one that was sent back for more copies could then wait behind
an older one that needed its memory. That cause is from reading the code. With it mended, 3,600 seeds passed, but other changes had by then altered what each seed does.

## Replay

A replay took a round trip for each request, and a task that reads between its writes has thousands. A message now carries 16 KiB of the log. The coordinator runs it for 2 ms at most, and says how far it got.
Replays pass the usual admission, where users take turns. While 15 million writes were replayed and as many added, in 19 s, another user's commits took 12 ms at the median and 0.47 s at most.

## The commits

We had not expected these to be the worst part. Admission counts commits, so it let hundreds of 5,000 writes each into the sequencer's queue.

| change | transactions | all commit in, s | another user's longest commit, s |
|---|---|---|---|
| none | 600 | 31 | **19.0** |
| a user has 16,384 scattered writes under way at most | 1,200 | 44 | 0.21 |
| the same | 6,000 | stopped after 435, with 1,556 to go | |
| 32,768, and another thread scans first. Not kept | 6,000 | stopped after 430; 1,956 were to go at 400 | |

In the third run half of the sequencer's time went on counting the extents that a commit would replace, which took its cache misses too, a third on the commit, and a seventh on compaction.
The fourth moved that scan to another thread (ab1c2727). The machine was twice as loaded, so the run shows nothing, and we took it out.
Neither run of the full size ended in the eight minutes that we gave it.

A later profile gave two thirds of the sequencer's time to seeks in the store: one for each write, made twice, since a write into a hole left nothing in the cache. So we made these changes, with 6,000 transactions each time:

| change | all commit in, s | another user's longest commit, s |
|---|---|---|
| Holes are cached, and four threads share the seeks. Compaction checks a run in one scan, and its impatient rounds get a tenth of the time. We did not time these apart. | stopped after 435, near its end | |
| Those, and the commits that wait go file by file, an order that [patch rows](patch-rows.md) later made needless. This build also has the [thread cache](metadata-rates.md#a-third-look). | **302** | 6.0 |
| the same, with the machine to itself | **185** | 1.7 |

After the first the sequencer was busy for a third of the time, and the store was braked for nine tenths. A flush took 13 s for 600,000 rows, since they lay all over 40 files and most had a page to themselves.
File by file, it is braked only in the last quarter. Both finished runs were checked, and right, with the coordinator within 5.1 GiB.
What is left is the sequencer, and that last quarter, in which other users' commits wait for seconds too.

## The coordinator's own vote stalled

With a budget of 8 GiB, the 300 tasks did not end in any of three runs of 84 to 228 s. Once the first had begun to commit, the coordinator's own vote lagged by half a second, and it was deposed, every 30 to 70 s.
All 300 then replayed at once, since a new coordinator knows neither their sizes nor their ages, and that took most of the time until the next. In one run some attempts gave up meanwhile. The machine's load was 70 to 80.

We guessed that the allocator was giving gigabytes back to the kernel on a replica's thread. With `MIMALLOC_PURGE_DELAY=-1` the vote still stalled.

The coordinator's own figures gave the cause, in a run of 100 tasks on four cores. Each commit was a batch of 6 MiB, which took as long to apply as to sequence. For four seconds on end its own vote was awaited all the time, though its log was idle for three quarters of it,
and the others' were awaited for half at most. A namenode stops voting while over 16 MiB wait for its store, and the pipeline counted only batches: 16 of these are 100 MiB. The coordinator's store is the slowest, since it is also read.
That run stopped short of a deposal, as did one of 300 tasks at a load of 30.

| option | verdict |
|---|---|
| Let a coordinator vote whatever its backlog | The other members would be evicted instead, and everybody would wait behind 100 MiB. Not built. |
| **No batch leaves while over 16 MiB are in flight** | A batch is in flight until our own store has it, so our vote cannot wait for that store. |

The 300 tasks then ended in 212 s, beside `verify/writers` and several builds. A coordinator whose flush hangs now delays no vote, so it stands down by itself after 30 s. With small commits it had never delayed one, and would have hung for good.

A replay's first request could say how much its transaction held, so that the oldest are rebuilt first, and whole. That is not built.

## Tests that changed

| test | before | now |
|---|---|---|
| `so_is_the_memory_that_they_hold` | Within 20 clones one is aborted. Another user's goes on, and an abort makes room. | Within 20 clones one is put off, and stays open. It is put off again until aborts make room. The budget is 8 MiB in place of 1, as a folder counts for more. |
| `a_replay_that_a_second_failover_interrupts_gets_its_time_again` | | Its client sends one request at a time, as all did. Otherwise the replay would be over before the second failover. |
