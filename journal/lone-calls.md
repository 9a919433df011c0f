# A lone query, and a lone commit

## The problem

[Through the mount](mount-speed.md) a query took 460 µs, where two bare hops take 45. `pactfs bench meta` now also times one caller of the library: 348 µs for a stat and 1,267 for a create, at a load of 30.
The work is a few microseconds. The rest is waking threads. A query waited for six in a row: a serving thread, a replica's, the arbiter's, a replica's, a serving one and the caller's. Four is the least, since the reign must be confirmed.

## Options

| option | verdict |
|---|---|
| A lease in place of the arbiter's word | No promise may rest on a clock. |
| The client asks every member, beside its query | One round trip, but three calls for each query, and a deposed coordinator would answer a revoked user. Not built. |
| Run the sequencer on the replica's threads | A long commit would hold up heartbeats. Not built. |
| **[A connection to the arbiter](../crates/meta/replica/src/shortcut.rs) on the serving threads** | Kept: four wake-ups. Under load the next round begins as the last ends, and takes the replica's links as before. |
| **The newest snapshot outlasts its pins** | Kept. A lone query was the only pin, so each began with an empty cache of its path. |
| **[The applying thread releases results](../crates/meta/namenode/src/pipeline/held_results.rs)** | Kept: a commit waits for nine wake-ups, not ten, and the sequencer wakes no caller. |
| **The sequencer reuses its undo list, and shares the writer's name** | Kept: three allocations fewer for each commit. |

## Measured

Only on a busy machine, at a load of 57 to 73 that fell as it went on; alternately, `--profile quick`, `--scale 0.25`. **Only the lone stat's gain is established.**

| | before | after | changes that bear on it |
|---|---|---|---|
| a lone stat, µs | 102, 272, 317 | 67, 77, 144 | the first two |
| a lone create, µs | 2,308, 2,443, 2,044 | 2,367, 2,424, 908 | the third |
| creates, thousands a second | 20, 25, 32 | 19, 30, 115 | the last two |
| renames | 15, 22, 78 | 24, 31, 89 | the last two |
| stats | 38, 49, 89 | 35, 81, 429 | the first two |
| processor seconds | 57, 57, 55 | 60, 56, 49 | |

The changes were not timed one by one.

## What is left

At 80,000 commits a second the sequencer's thread was always busy, at about 12 µs for each. Its profile is flat, and we take it for cache misses on transactions that other cores have built.
Next would be to hash the read set and encode the rows on the serving thread. The allocator takes 15% of both the serving threads and the callers.

A lone commit could save two more wake-ups, if PREPARE and the vote were written by the thread that makes them.
