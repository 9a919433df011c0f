# Creates, renames and stats a second

## The problem

`pactfs bench meta` gave 66,000 creates, 74,000 renames and 281,000 stats a second, against targets of about 142,000, 80,000 and 415,000.
Its 512 callers each wait for their answer, so the rate is 512 over the latency: 142,000 means 3.6 ms for a commit, fsync included.

Processor times below are from `perf` on a machine at a load of 30 to 60, for one whole run of 2.8 million calls. They are a guide, and no more.

## In the order that we met them

1. **Threads fighting over cache lines.** The coordinator spent 50 µs on a call. The allocator led the profile, and we had blamed zeroed
   memory, from the name `_mi_page_malloc_zero`. That is only its ordinary path, waiting for blocks that another thread had freed. Each
   waiting call had a task of its own, so it changed threads, and each path took the store's locks on the same few rows. Now a connection's
   calls all run on its task, a snapshot keeps the folders that paths lead through, a query remembers no reads, and a client sets one timer
   for a call and not two. The coordinator went from 139 s to 102 s, and the callers from 88 s to 68 s. The price: one connection's
   requests use one core of a server.
2. **A convoy.** With two batches in flight, their sizes swung between a few commits and 500. Callers that share a batch come back
   together, so sequencing (5 µs a commit), writing and applying ran in turn and never overlapped. Now a batch also leaves once it has 32
   changes, with up to 16 in flight. They still share fsyncs, and a light load is batched as before.
3. **A stat** now runs while its round of confirmation is on the way. Switched off and on, a run each: 231,000 against 255,000 in one
   setting, and 272,000 against 259,000 and 270,000 in another. So the gain is not established.

Two more changes were made and taken back; see below.

On a quiet machine of 32 cores, at 7ca2748 with one setting changed at a time; thousands a second, in the worse layout:

| | creates | renames | stats |
|---|---|---|---|
| two batches in flight, as before (two runs) | 54, 55 | 58, 56 | 210, 213 |
| batches leave at 64, 12 threads (two runs) | 71, 70 | 66, 69 | 219, 206 |
| at 128 | 69 | 68 | 214 |
| at 32, 16 in flight | 75 | 79 | 234 |
| 6 threads | 83 | 78 | 216 |
| 20 threads | 69 | 68 | 192 |
| four times the row cache | 69 | 75 | 218 |
| flushing a quarter as often | 65 | 78 | 233 |
| the *benchmark* on 8 threads, not 32 | 75 | 87 | 310 |

The last row says that the callers' own runtime limits stats. We left the benchmark as it is, so that its figures stay comparable.

## The result

Before (5f5375f) and after (781670d), alternately on that machine, with new seeds; thousands a second, in the worse layout:

| | before | after | target | |
|---|---|---|---|---|
| creates | 64, 66, 57 | 90, 86, 78 | 142 | **missed** |
| renames | 67, 78, 65 | 95, 92, 89 | 80 | reached |
| stats | 294, 294, 231 | 387, 384, 334 | 415 | **missed** |
| processor seconds for the run | 284, 276, 287 | 220, 212, 236 | | |

The host was busy in the third pair. The targets are multiples of HDFS's rates in an earlier run; it was not run again here.

## What did not help

- **Gathering writes** (7ca2748) **and eight threads** for a namenode, not twelve (4ddc2d3). A write for each frame took a third of the callers' time, so
  after a burst of frames the writer yielded once before it wrote. Together they made the cheapest build, 168 to 172 processor seconds against 270 to 286, with
  88,000 to 91,000 creates. But its stats were *slower* than before we began: 271,000 to 276,000 against 296,000 to 308,000. We had chosen the yield by processor time
  on a busy machine, and the threads while the yield hid their worth. Without the yield stats reached 259,000 and 270,000, and with twelve threads as well, 374,000.
- **mimalloc 2** in place of 3: 24 and 25 s in the allocator, against 24 and 20 s.
- **None of this lowered the namenodes' share of a night.** At 0.3 of its size they took 4.7, 5.3 and 5.2 s before, and 5.3, 5.5 and 5.9 s
  after step 1, with small batches applied in place, eight threads and a few counters for measuring. A night has few calls at a time, so there is no fight to remove. Of the time of their
  serving threads, a quarter is in the kernel, a fifth runs steps, a seventh is TLS handshakes, and 7% is the sequencer.

### A second look

Three more ideas, each on top of the one before, alternately with 2714ead on a quiet machine. All also have the changes of [patch-commits.md](patch-commits.md). Thousands a second:

| | creates | renames | stats | processor seconds |
|---|---|---|---|---|
| 2714ead | 85, 86, 92 | 90, 91, 95 | 284, 288, 360 | 191, 186, 185 |
| a task of its own releases the answers, in place of the sequencer | 87, 78, 94 | 90, 89, 94 | 316, 287, 373 | 190, 191, 180 |
| and the sequencer has a thread to itself | 93, 86, 97 | 96, 83, 101 | 361, 257, 331 | 189, 200, 184 |
| and thin link-time optimization, with 4 units of code generation | 91, 95, 92 | 99, 96, 95 | 294, 294, 353 | 181, 197, 186 |

The thread may be worth 5% of creates, but the ranges overlap, so **none was kept**. Releasing was a tenth of the sequencer's time, and taking it away gained nothing: at 512 callers that thread is not the limit.

A profile of the coordinator through half a night was as flat as before. Of its serving threads' time, 31% was in the kernel, 26% ran steps and 8% was the sequencer; its replica's threads, with 30% of all its time,
spent 59% of theirs in the kernel. We saw nothing in it worth 1% of the night.

### A third look

By release 0.3.0 the rates had fallen to 72,000 creates, 58,000 renames and 270,000 stats. The allocator again led the profile, with 15% of the coordinator's serving threads and 17% of the callers. Then came the row cache, with 8%, and the layers' maps, with 4%.
mimalloc uses a freed object again only when the rest of its page is gone, and on the thread that made it, so each allocation missed the processor's cache. A [thread cache](../crates/app/allocator/src/recent.rs) now stands in front of it.

One build without link-time optimization, on a quiet machine, with the settings in turn. Thousands a second, in the worse layout:

| | creates | renames | stats |
|---|---|---|---|
| the cache switched off | 60, 65, 62 | 46, 54, 51 | 186, 240, 232 |
| **the thread cache: kept** | 64, 70, 68 | 54, 59, 60 | 247, 264, 262 |
| that, and huge pages for the namenodes | 62, 75, 74 | 59, 60, 64 | 256, 250, 276 |
| those, and batches that leave at 16 changes | 73, 71, 75 | 55, 57, 59 | 262, 268, 277 |
| the cache, and eight threads | 73, 71, 77 | 61, 60, 61 | 230, 238, 250 |

The host was busy in the first round. Switched off, the cache was still looked into, which flatters the gain a little. Huge pages [cost a night](task-cost.md) processor time and memory, and eight threads cost stats, so neither was kept.
We then timed two real builds alternately, but the processors waited for their host for 140 to 340 s in each run, and it shows nothing. Without the cache and with it, creates were 65, 50, 51 and 48, 51, 63;
renames 39, 34, 54 and 43, 40, 50; stats 147, 142, 160 and 142, 130, 203; and the troubled night 20.3, 23.5, 14.2 s and 15.3, 18.2, 15.2 s.
After a small night an idle worker had 11.4 MiB of heap, against 9.9 in release 0.3.0, and a datanode about as much as before.
**The aims of 105, 115 and 420 are all missed.**

A rename within a folder writes a row for the file's home, which looks needless. It is not: a file's inode does not name its folder, so that row is how a mount finds a renamed file.

## Found on the way: 50 ms in every process

A tenth of the replicas' time in that small night was AWS-LC seeding its generator by timing the processor, once in each process. So every command
that dials the cluster paid it too. `.cargo/config.toml` now has it seed from the kernel's `getrandom` instead. `pactfs ls /` took
62, 67 and 58 ms, and now takes 11, 9 and 9 (alternately, means of 20, on a busy machine). What is given up is a source of entropy that does not rest on the kernel.

## What is left

A commit crosses about ten threads and waits for one fsync or two, and about 9 of the 32 cores are busy. The sequencer's one thread would
stop at about 190,000 commits a second (reasoned from its profile). Reads of rows that the store has just flushed start on a cold cache.
