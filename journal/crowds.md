# One reference for all machines

[Fixed routes](routes.md) have replaced what this page describes.

## The problem

When 48 machines read one cold file they got 12 to 15% of their links. A block's three holders sent it 45 times, and with 500 machines they would send it 497 times.

## Options

[An earlier entry](long-reads.md#one-reference-for-all-not-built) weighs four, and favours a chain of datanodes. It found no quick way round a paused one, since a reader cannot tell that from a long chain.

What we built has no such wait, since **a reader is only ever sent to a machine that already has the range**. That answers at once, as a holder would, so the failure detector is the old one.

- **The reader fetches, and then leaves the bytes with its own machine's datanode.** So no datanode dials another, and a worker needs no key.
- **The cache is addressed by hash.** Otherwise a reader could plant bytes, since CRCs are easy to match. A holder's signature would not do: a writer can give a spare datanode other bytes under the same block's id.
- **One holder gives out the turns for each MiB.** A machine sends and receives one piece at a time for each such holder. We reasoned that with a whole read-ahead in flight, each hop would add the time of 16 MiB.
- **A crowd is four machines that ask a holder for one range within a second.** Other reads pay only for a look in a table.

## What it gains

`verify/yardsticks/links --hosts 48 --mbit 200 --block-mib 8`, with 64 MiB. Each figure is one run, under a load of 50 to 65.

| | share of the links | the busiest link, over what it need carry |
|---|---|---|
| 0.3.0 | 12 to 15% | about 5 |
| turns at 1 MiB, oldest request first | 39%, 36%, 36% | 1.9 to 2.0 |
| and rarest first | 39% | 1.9 |
| **and pieces of 512 KiB: kept** | **41%** | 1.7 |
| and read-ahead that grows 8 times as fast | 38% | 1.6 |
| or 32 times as fast, up to 32 MiB | 45% | 1.8 |

The second row gave 53% with 256 MiB, so 61% beyond its start. The last two were not kept, since a query of a few MiB would fetch several times what it needs.

The two steps after the second row are each within the noise. We kept them on the word of a fluid model of 48 links and 128 MiB. With 64 MiB blocks it gave 59% for the second row, 77% for the third and 89% for the fourth.

These gained nothing, at 35 to 39%: one tracker for a whole block, two turns at once, one turn at a time from the holder, a holder that sends only what nobody has, and a random choice of sender.

What was kept gave **61%** with 256 MiB in 64 MiB blocks. With an eighth of 24 datanodes paused, 32 MiB took 4.9 s, against 8.9 s in 0.3.0 and 3.6 s with none paused.

## It collapsed on 494 real machines

The second row's build ran on machines of one core, whose first packet to a new peer could take seconds. After 105 s only 58 had read a file of 256 MiB, and hardly any passer was sending. Reading the code gave these causes.

- A reader gave a passer up after 0.3 s, even while connecting, and the tracker then forgot all that this passer had. Now the call goes on, and another turn hedges it.
- After three such failures, or 5 s without a turn, the reader asked a holder plainly. That filled the holders' links, and so drove out the rest. Now it stays in the queue, if need be for the holder itself.
- Nearly every piece needed a new connection. In a crowd of over 64, a machine now takes only from a fixed eighth of the others.

All figures above are from before that mend. After it, under a load of 150 to 190, the 256 MiB gave 35%, and 84 hosts at 50 Mbit/s had 17% with 28 MiB. There the busiest link carried 3.5 times what it need, so the swarm held.
Run side by side on 24 hosts, with 256 MiB, the builds before and after the mend gave 71% and 69%. [On 494 machines again](five-hundred-machines.md#one-reference-for-every-machine), all ended, but took 80 s.

## What separates us from the limit

- **The start.** A task reads ahead by a quarter of what it has read, so it has few pieces to trade until 64 MiB have passed.
- **The trackers, at the customer's size.** 500 links of 10 Gbit/s would need over a million turns a second, from three datanodes while the readers keep in step. We have not measured a tracker's rate.
  A crowd of more than 128 is split, and the holders feed each part.
- **CPU.** By reasoning, a range that is passed on costs one more local hop and one hash, which is about as much again as a plain read.

## Tests

A datanode's tests ask for ranges that a ticket names only in part, and plant other bytes with good CRCs. `scripts/simulate 0 --streams` has every machine read one file during faults, with a crowd of one machine. It has five machines at most.
The fault check has such a load too, and the design has had [an independent review](reviews/crowds.md).
