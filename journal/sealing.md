# Sealing the map stage: wins in bulk, and a scheduler that knows no partitions

## The problem

On 500 machines at 4ea1618 each machine did a quarter to a third of the work that it did on 8. Three things in the shuffle had a part in that.

- Every map committed a "won" record, though most change nothing. On one machine, in one run each, a task that counts words cost the sequencer 90 µs and
  928 bytes of batches, and one that sorts 150 µs and 4.6 KB, since its record held its run's index.
- The scheduler kept 24 bytes for each pair of a map and a reduce, and worked them all out again after a takeover.
- A map that lasted 30 s saved its run in the filesystem *instead* of keeping it, so each of its reduces asked the coordinator about each map and called most datanodes.

A fourth was waste. If a lost run came out differently the second time, as with a map that prints the time, every map of the job ran again.

## Recording wins

The options were weighed by reasoning, and the last was built.

| option | why not, or why |
|---|---|
| A worker commits several maps' records together | It saves the transactions, but not the rows, which are most of the cost. A worker with two slots has few to gather. |
| The scheduler writes pages of wins as they come | Each page must conflict with any attempt that commits a record for one of its maps, so it reads a row for each. And a run that is lost after its page is written must be made again exactly. |
| A map's claim is a number in its session's row | The same reads, and the row is shared by all of a user's jobs. |
| **Record nothing until the stage ends, then all in one transaction** | Below. |

What made it simple was seeing that **a map which changed nothing has had no effect until a reduce commits**. Until then it does not matter which of its attempts counts, so nothing
need be durable. Workers say what they hold when they enrol, as they already did, and that is all that a new scheduler needs. A run that is lost before the seal is made
again by an ordinary attempt, whatever that prints.

An attempt that changed something and one that did not must never both count. The seal lists the records and prefers them, so a commit before it conflicts with it or is seen by it. The seal also
removes a marker that every map's commit reads, so a commit after it fails. We first meant the map to check that the seal is absent, but a commit's step can only require that
something exists.

## Finding partitions

The index stays with the run, and a reduce asks each holder for its partition rather than for byte ranges. The holder also cuts off the lines outside a range, which
used to cross the network. For split points each map reports a few keys: 256 for each reduce, shared among all maps. They go into the seal, so they need no longer be reproducible, and losing some only makes parts less even.

A saved run carries its index as a footer. If its holder is lost, the scheduler names another worker, which reads the footers once and tells reduces where in the filesystem
their bytes are. Letting each reduce read the footers itself is simpler, but costs maps times reduces reads of up to 200 KB. Loading whole runs onto the other worker would copy gigabytes before the first reduce could start.

We kept lines with equal keys in the order of their maps, so that a job's output does not depend on where its maps ran. That rules out merging a holder's runs line by line, as Riffle does. [Relays](relays.md) only join pieces end to end, as Magnet does.

## Falling back

A recomputation that differs still revokes the reduces that have committed, since they read the old run. But the runs that survive are as good as any that could be made, so they are kept and saved, and so is the one that differed.
Runs are also saved once reduces have worked on them for 30 s, which bounds what a later loss can revoke. That limit is chosen, not measured.

## Numbers

A job of 200 maps that print the time and 40 reduces, on four workers, one of which is killed. Commands started, in three runs:

| killed when | 4ea1618: maps | reduces | a2f79f6: maps | reduces |
|---|---|---|---|---|
| 140 maps had started | 387, 388, 387 | 40 | **236, 236, 236** | 40 |
| 20 reduces had started | 416, 415, 416 | 64, 64, 64 | **255, 254, 254** | 64, 62, 63 |

So losing a quarter of the workers costs 15% and 32% more tasks, where it cost 78% and 100%.

A range sort of 100,000 maps and 10,000 reduces, with only 100 MB of input, was published in 12 s on 128 one-core machines, and was right. The scheduler's peak was **445 MiB**, in one run. By arithmetic the old one needed up to 24 GB.
A takeover was not timed at that size.

On those machines a quiet night made 21,500 changes and 40 to 43 MB of batches, against 33,000 and 69 to 75 MB. Patch commits also became cheaper in between. **The night itself became slower** there, which [relays.md](relays.md) goes into.

## How we know that it is right

`jobs/sealing.rs` among the program's tests holds an attempt that changed something just before its commit, lets another finish that changed nothing, and wakes the first while the seal is being written, or just after. Each test failed when its half of the rule
was taken out. The tests that kill each party at each step now include the steps of sealing.

## Known gaps

- The timeline may show two attempts at one map as committed, if the one that changed nothing was heard of first. Only one counts.
- A map that only reads through its transaction still commits a record and saves its run.
- A reduce that changes more than its part now needs a scheduler before it can commit, to hear that all runs are saved. It waits for one.
- The seeded simulator did not run jobs when this was built, and now does. `scheduler/tests/interleavings.rs` also puts the real board through random orders of steps and faults, against models of the workers and the filesystem.
