# Reads that spare the coordinator

## The problem

On 128 machines patch tasks took 40 to 45% of the slots' time, and about two thirds of what was lost against 8 machines. Each makes 32 short reads in turn, and each read asked the coordinator
where its bytes were. By our count that was half of all its calls, and nearly all of them late in a night. It had cores to spare, but its machine's network tunnel did not seem to.

## The options

- **Send a worker its files' block maps, and then their changes.** We had twice named this as the cure. The arithmetic is against it (reasoned): every worker must hear of every change, so at 128 machines 131,000 writes
  become 17 million ranges sent, and the cost grows as the square. Nor does a map save tickets, since a worker reads each block about once. We measured only its best case, below.
- **Guess from an old map, and fetch while the coordinator confirms.** It cannot be wrong, and halves the wait. But it takes no call off the coordinator, and needs those tickets too (reasoned).
- **Read at once, and validate only at commit.** A task could then see bytes that no snapshot ever held. Not considered further.
- **Let any member locate** (chosen). The coordinator hears of the reads later, up to 31 in a request, as it already did of writes that cannot fail.

## What made it simple

We expected the hard part to be pins. Only the coordinator knows them, so another member cannot tell whether a snapshot is still whole. But it need not: dropping a version only makes a row go missing.
An answer in which every name was found and every byte lies in an extent is right whatever has been dropped. Holes, ends of files and errors go to the coordinator.

A member has no reign's clock, so its tickets copy the time of one that the client already holds.

The client must not ask about bytes that its transaction has written. Two paths may name one file, so it keeps one set of written ranges for all files, and gives side reads up for good after a rename, truncate or the like.
It checks again when the answer comes, since another caller may have written meanwhile, and the coordinator would then not count the range as read.
Four mistakes planted in these rules were each found by the simulator within 141 seeds.

## A first trial, which said no

32 machines of one core, patch jobs alone, one run each, in a trial build that was never on main. "A perfect map" read the file's unpatched original by a map fetched once, with no validation, which bounds what maps could give.

| | all by the coordinator | side reads, member at random | a perfect map |
|---|---|---|---|
| 2 slots each: seconds | 6.0 | 6.8 | 4.6 |
| ms to locate, and for the whole read | 2.5, 5.5 | 3.3, 6.4 | none, 3.6 |
| thousands of TCP segments a second into the coordinator | 53 | 26 | 26 |
| 8 slots each: seconds | 8.4 | 9.9 | 7.7 |

Side reads **lost**. One member's machine had over a core taken by its host, and half of the reads went there. So a client now asks whichever member has lately been quickest, the coordinator included, at a handicap of three.
We had also hoped that 8 slots would load the coordinator as 128 machines do. They only filled the workers' own cores.

## The result

We kept them for the halved traffic, and spent our last large cluster on the question. Whole quiet nights, alternately, on the same seeds and machines:

| | `f6d2868` | with side reads |
|---|---|---|
| 8 machines, seconds (`8e66865`) | 7.2, 7.5, 7.3 | 7.4, 7.4, 6.9 |
| 128 machines, seconds (`66f292a`) | 11.6, 12.3, 11.7 | **12.1, 10.3, 10.4** |
| a patch task there, ms | 381, 441, 373 | 302, 303, 285 |
| thousands of segments a second into the coordinator | 99, 87, 95 | 69, 70, 69 |
| cores: the coordinator, and each other member | 2.4 to 2.7, and 0.6 | 2.3 to 2.7, and 1.0 |

So two nights of three gained an eighth, and one lost: its last four jobs ended over 3 s, with a sort last. The newer program also has [the changes to batches](commit-queue.md), so not all of the difference need be from side reads.
The coordinator's processor is **not** spared, since it still walks each range to note it; together the namenodes do more work than before. Maps would still save a round trip, which was a quarter of the trial's seconds at 2 slots.

Each side read also decodes its session's row, which lists that session's open transactions, and takes the replica's lock to ask whether it is a member. That is from reading; neither was timed with thousands open in one session.

The coordinator has since stopped walking each range, and [side reads now do spare its processor](task-cost.md#side-reads-stay).

## A frozen rack, and short reads

Analysts' p99 had been 312 ms in the troubled night on 125 machines, and we had put that down to scale. A rehearsal on 8 machines, with one frozen, gave 310. That is the 100 ms before a client probes a datanode and the 200 that it waits for the answer,
and each of the 600 analysts is a client that must find out for itself.

A read of up to two chunks now probes after 25 ms, and asks another copy too if the probe is 25 ms late. Asking again after a fixed time would be simpler, but would double the load on disks that are merely busy, and those answer probes (reasoned).
On 128 machines with a rack frozen the p99 was **66 ms**, and 86 under the work of 500; one run each. The first version, `8594c39`, probed only once and waited out its own patience before the general one began. Two tests hung on that, and `66f292a` mended it.
