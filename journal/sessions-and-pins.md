# Open transactions that outlive their coordinator

Everything in this file is reasoned, not measured, unless it says otherwise.

## The problem

A transaction may commit only while replicated state shows it open, its outcome must be answerable for an hour, and its snapshot
must survive a failover. Yet beginning one should write nothing: a night has 6,000 open at once, and `bench meta` starts tens of
thousands a second.

## What shows a transaction open

| option | why not, or why |
|---|---|
| a row for each transaction | a commit to begin each one, and a second row for its outcome |
| one row for each reign, covering the ids it handed out | an id costs a round trip, so blocks cannot be stored before the first request; and a successor cannot tell whom to wait for |
| **one row for each session** | a client numbers its own transactions, and a successor knows exactly whose pins it inherits |

A session costs a commit to open, which a command that only reads never pays: it sends a `Query`, with no session.

Outcomes are bits, 64 transactions to a row, so the commits of a batch mostly share a few rows. They are kept for an hour of
*served time*, which is summed from the coordinators' monotonic clocks. By the wall clock, one jump would forget them early.

## Pins across a failover

The first idea was a watermark: a resumed snapshot is good if no pruning has passed it. But versions are dropped from between
pins too, so no single number says whether a snapshot is whole. Instead a new coordinator keeps everything that it inherited until
each open session has listed its snapshots, or has expired. So an open session's pins are always intact. The price is that one dead
client delays the reclaiming of older garbage by a lease, 20 s. Versions written since the takeover are not held up.

Two holes turned up while designing it:

- The answer that grants a snapshot can still be on its way from the old coordinator when the client lists its snapshots to the
  new one. So a renewal marks such transactions `Awaited` and names the reign it was drawn up for, and only a complete one counts.
- A client could leave a transaction out, let its snapshot be pruned, and resume it two reigns later. So what a renewal leaves
  out is written to the session's row before the inheritance is let go, and grants are signed.

## What went wrong

- **A batch is not applied atomically for readers of the newest rows.** We had assumed so. The keeper asks whether a transaction has
  ended, then looks for its blocks, and deletes those that have no row; between two rows of one batch that could free a committed
  block. It was found by reading the store's code, before the two first ran together. `has_ended` now waits out an apply in progress,
  and outcomes are read inside the sequencer.
- **A lost "conflict" came back as "expired".** The ledger kept only that a transaction had aborted. When a coordinator was paused
  between deciding a conflict and answering, its successor told the repeat `expired`, which clients rightly do not retry. The test
  `every_increment_counts_once_while_the_coordinator_is_paused` failed that way once, on an overloaded machine. A third bit now says
  that the commit was refused, and the repeat is told to run again. The reason itself is still not kept, so a commit whose last step
  failed is also told `conflict` then, and learns the real error when it runs again.
- **A commit that only read was acknowledged before it was recorded**, to save it an fsync. If the coordinator died first, the next
  renewal left the transaction out, and `outcome` said `aborted`. The simulator had been told to overlook this. Without that exemption
  seed 145 found it. A successor cannot tell such a commit from an abandoned transaction, and the client may be gone, so now every commit
  takes the same path and waits for its record. The commands that only read never commit, and pay nothing. A reader that does ask to
  commit waits one round, and like a writer is kept waiting while no view can write.

## A turn for losers

A transaction that commits in its first request has shown its client nothing, so the coordinator itself runs it again after a conflict.
After three losses it runs alone in the sequencer, with nothing in flight, and cannot lose. A transaction of several requests at first got no
turn, because others would have to wait for its client, and against four writers of one row it lost 21 of 21 tries.

| option | why not, or why |
|---|---|
| replay its log on the newest snapshot, and commit if the answers are the same | holds nobody up, but helps only where the change did not matter; a counter's answer always differs |
| refuse the rivals | a writer that read nothing must never conflict |
| reserve for the loser's whole session | one session is thousands of transactions, the rivals often among them |
| guess that a session's next transaction is the retry | needs no word from the client, but the next may only read, and a reader must never delay a writer |
| **the client names the transaction that it retries; the rows that it lost on are reserved, for a bounded time** | rivals are delayed and never refused, and nobody else notices |

Every design that lets a true read-modify-write win must keep its rows still from its snapshot to its commit, so some wait for a client
cannot be avoided. What can be chosen is who waits, and how long. After three losses the retry's first request reserves those rows (16 at most),
lets the batches in flight be decided, and only then takes its snapshot. A commit that would change them waits outside the sequencer until the
holder ends, or for two seconds, and then goes before the next turn. After a turn that ran out, its queue rests for two seconds more, so stalled
clients can take at most half of a row's time. Validation is unchanged, so a mistake here can cost time and never an answer.

In the simulator, a transaction that thinks for half a turn, against four writers who never stop, commits at its fourth try in each of 8 seeds.
Left as it is: work that takes longer than a turn can still starve; a task's next attempt does not name its last; a failover forgets the losses;
and a retry that in the end only reads has delayed writers for nothing.
