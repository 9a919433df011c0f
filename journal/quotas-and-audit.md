# Quotas and the audit log

**The problem.** One user could fill every disk, and nobody could say who had read a file. Both mends touch every commit, and all commits pass through one thread. Together with revocation
they may cost the night 3%.

## Usage is added, never read

If a transaction read its user's usage, all of one user's tasks would conflict. So usage is a hot row, like a file's size: the sequencer works out what the commit adds, against the newest sizes and
owners, checks the quota, and adds it in the same batch. That is exact without any recovery. `recount` now recounts usage too, so the namespace's random tests check it after every batch, and the simulator at the end of each seed.

We did not build counting only for those who have a quota. It would cost nothing until one is set, but setting one would take a scan of the namespace.

We built two ways to keep the rows.

| | share of `commit_cost`'s samples, in its first 5 s | `Draft::commit`, for comparison |
|---|---|---|
| each commit reads and writes its rows (`385cbf6`) | 4.2% | 26.4% |
| a write-back cache, written once for each batch | under 1% | 22.6% |

Each is one profile of about 700 samples, and neither includes working out the charges, which is the same in both. Timings could not tell them apart: 6.6 to 7.2 µs against 6.5 to 6.8 µs to sequence a create, on a busy machine. We kept the cache.

## Uncommitted blocks

A client stores blocks before anything says what they are for, and a `put` may replace all that its user owns. So we cannot refuse at what is left of the quota, only at the whole of it and a margin. Tickets carry no size, and come in batches, so
counting them tells little. The block manager already heard of every uncommitted copy, and now sums them by transaction. Each second the sums are compared by user, off the path of any request. A client also says how much it has stored when it
asks for tickets, which stops an honest one sooner.

We first meant to refuse every ticket of a user who is over. Then a small `put` right after a refused huge one would have failed for up to a second. Only the largest transactions are refused instead.

## Where the audit log is kept

| | for | against |
|---|---|---|
| replicated rows, written in the commit | no change is ever missing | it runs in the sequencer, and every member logs and stores it. Reads would need a commit, or a second log anyway |
| files on each namenode, written behind | nothing in the sequencer, and side reads are covered in the same way | a crash loses a second, and a lost disk loses its part |

We built the writing half of the first (`884669f`), with no trimming and no search, so its cost is a lower bound. It raised a task's share of the batches from about 1,500 bytes to 1,800, in two nights. We could not measure its time in the sequencer
through the noise. Reads are most of what an auditor asks about, and it does nothing for them, so we kept the files.

**Gaps are worked out by the reader, from what is missing.** A node has no orderly stop, and a writer that has died cannot say so. A segment is sealed only once its successor exists, so one rule covers a crash, a torn write and damage. Our first draft
sealed first, and a crash between the two would have hidden itself.

**Paths as the client gave them were not enough.** A symbolic link would hide what was read, and so would a copy or a rename in a transaction that then reads and aborts. So the trace is kept where paths are resolved, and uncommitted new names are recorded before a read.

**Side reads are recorded by the member.** The coordinator hears of one only if its client chooses to say. A read from the cache is recorded at its revalidation, for the same reason.

## What it costs the night

These are nights of seed 7 on one machine of 32 cores, which other work kept at a load near 90. One program ran both sides, with a switch that is not in the repository. Nobody had a quota, which saves a comparison.

| nights | seconds | sequencer µs a task | coordinator µs a task | batch bytes a task |
|---|---|---|---|---|
| 4 without quotas and audit | 7.3 to 10.6 | 168 to 305 | 1,082 to 1,191 | 1,449 to 1,473 |
| 4 with both | 6.5 to 12.0 | 180 to 338 | 973 to 1,232 | 1,491 to 1,534 |

The noise is far larger than 3%, so only the bytes say anything: 4% more. A profile of the namenodes during one night does better, since a share does not depend on the load. It misses what was inlined into other functions.

| samples at 1 kHz | all | quotas | audit |
|---|---|---|---|
| the coordinator | 6,387 | 33 | 96 |
| of those, its sequencer | 503 | 31 | not counted apart; it runs there only for a transaction that runs alone |
| the other two namenodes | 3,127 | 0 | 23 |

So the two take about 2% of the coordinator's processor time, and quotas about 6% of the sequencer's. That is 0.15 s, in a night whose tasks alone take 62 s. The night wrote 2.6 MB of audit log.

A bare create pays more in proportion. In `commit_cost`, running and sequencing one each took about 2 µs more, on 4.5 to 5 µs. That example frees each transaction on the sequencer's clock, which a namenode does not.

**Not measured:** the night's seconds on a calm machine, the cost of revocation, and the rates of `bench meta` before and after.
