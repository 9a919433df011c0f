# Relays, crews, and the night on 128 machines

## The problem

On 500 machines at 4ea1618 every worker called the 497 others. A large job's reduces each asked each of its holders for a few KiB, so 1,400 reduces and 484 holders make 680,000 requests.
[Crews](cut-links.md#fewer-connections) bound a small job's holders, but one that fills the cluster needs them all.

## The options

These were weighed by reasoning, and the last was built.

| option | why not, or why |
|---|---|
| Maps push each partition to the worker that will merge it, as in Magnet | As many requests, only sooner. Range partitions are not known until the maps have ended. |
| A holder merges its own runs, as in Riffle | A reduce already asks a holder once for all of its runs. It spares no request and no connection. |
| A worker fetches for all of its reduces at once | It runs about three of a job's, and still calls every holder. |
| **Relays on a grid** | Holders stand in rows. One in each row fetches a slice of consecutive partitions from its row, and answers those reduces. By arithmetic that is 41,000 requests, and 42 peers for a worker that runs its own column's reduces. |

A relay fetches a slice when the first reduce asks, so the scheduler keeps no state for it, and a slice is keyed by its content, so it is never stale. Each byte crosses the network twice, and so a shuffle of
large pieces, or of at most 32 holders, has no relays.

A reduce used to wait a fixed 3 s for a holder before it went round through the filesystem, which adds load just when there is too much. It now waits three times as long as the slowest recent answer, if that is longer.

## What was measured

**Relays have not shown a gain.** They are meant for 500 machines, and we could not get that many. These are quiet nights on 128 one-core storage machines with 2 slots each, in the order run, with every output right.
The switches are in 6f98da0, and were run at 31edcc2, which [lent slots](lending-slots.md).

| program | seed 2, s | seed 1, s | sequencer busy |
|---|---|---|---|
| 4ea1618 | 12.2 | 10.9 | |
| 31edcc2 | 11.3 | 11.2 | |
| ... recruiting any idle worker at once | 11.3 | 11.9 | |
| ... with no crews | 11.5 | 11.3 | |
| ... recruiting at once, and no relays | 11.4 | 11.7 | |
| 36be254, which lends no slots | 12.6 | 13.1 | 18%, 19% |
| 4ea1618 again | 13.2 | 12.7 | 32%, 29% |
| 36be254 on 8 of the machines | 9.9 | 9.2 | 2%, 3% |

The machines grew slower as the runs went on, as the two rows of 4ea1618 show, so only neighbouring rows compare. No switch made a difference, and we kept crews and relays since they cost nothing here.
Each machine did 74% of its work at 8, against a goal of 90.

An hour earlier, on other machines and not alternately, a2f79f6 was **slower** than 4ea1618: 12.5 and 12.0 s against 10.7 and 9.4, and 7.6 s on 8 machines. That build had frame pointers. Its tasks' own CPU time was a fifth more; in the later runs it was a tenth.
With 12 slots in place of 2 it took 12.6 and 10.4 s. Troubled, with a rack of 8 machines frozen, it took 13.6 s, with a longest stall of 0.63 s and an analysts' p99 of 79 ms.

## Wrong guesses

- We expected the shuffle to matter at 128. One machine that we watched was saturated for the first 7 s, and then a third to a half idle while the largest job's patch tasks waited for their reads.
- We blamed small crews for the slower night at a2f79f6, since the last jobs' reduces ran on half of the workers. Recruiting at once spread them, and ended no sooner.
- We expected relays to bound a worker's peers. They do within one job. But a worker is in several crews, and the three that we watched called 98 to 119 of the 127 others in a night.

## What we would try next

All of this is reasoned. Draw crews from fixed groups of workers, and use one grid for the whole cluster, so that a worker's peers are the same in every job. Hand a patch task its block map. And find out why a quiet night now
draws 67 to 156 duplicates where it drew 14 to 33.
