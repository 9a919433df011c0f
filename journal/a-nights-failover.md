# The troubled night's failover, and its late reduces

## The problem

[At full size](full-size-slow-machines.md) the troubled night took 3.2 s where the quiet one took 2.0, and analysts waited 650 to 730 ms. Three runs on two clusters of very different speeds gave 658, 682 and 714 ms, which suggests a timer.
One on a starved coordinator gave 881. We had none of their logs. **So the cause below is inferred.** [At full size](full-size-0.8.0.md) these changes together brought that wait to 386 to 532 ms.

## The protocol is not slow

[A script of the simulator](../verify/sim/src/scripts/troubled_night.rs) has the night's faults by the clock, the default settings, 300 analysts, a writer, a round trip of 10 ms and syncs of up to 4 ms.

| ms after the kill | what has happened | it waited for |
|---|---|---|
| 2 to 8 | the members and arbiters see their connections close | half a round trip |
| 16 | PROBE is answered | one |
| 41 | SEAL and INSTALL are, and the view is active | two, and two syncs |
| 55 | the new coordinator serves | one, to ask the members for their room |
| 60 | clients hear of it, by their long polls | half of one |
| 75 to 84 | datanodes have had their first orders | one and a half; no block waits for that, since a ticket is word enough |
| about 80 | the first queries are answered | one, and one to the arbiter |

The longest query takes 100 to 125 ms, and the longest write of begin, ticket, block and commit 155 to 175, against 20 and 80 with no fault. With a round trip of 3 ms the query takes 35 to 40.
No timer or back-off is on that path. We moved the kill from 0.78 to 1.1 s in steps of 20 ms, across the paused member's eviction and return, and no query took over 175 ms. So our first guess, a view change that waits for that member, was wrong.

**If the close is not seen, the same script gives 690 to 720 ms**, as at full size.

## Why a kill is seen late

Real processes showed three reasons. The cluster had 60 storage nodes, and 3 ms were added only to the namenodes', arbiters' and schedulers' ports. With every packet delayed, the one thread that does so was starved, and the cluster fell apart.

1. **A dead process frees its memory before it closes anything.** That took a test program 6 ms for 50 MB, and 60 for 500.
2. **It closes from the highest descriptor down.** The peers connect first, so they are told last. Behind 3,000 clients that took 50 to 65 ms on loopback. A machine that answers 20,000 round trips a second needs 0.3 s, at two for each close.
3. **Every client then redials it**, from 8 ms on, for each call, each search and each poll for revocations. With 60 nodes that was 6,000 to 9,000 dials a second. With 500 it is more than the machine can answer, just when the peers' closes have to get out.

A close that is missed leaves the silence, and **the member's pause had raised that from 250 to 600 ms**, since any process's lateness counted for all.

## What each change gains by itself

| change | measured | before | after |
|---|---|---|---|
| The peers' connections get the highest descriptors. | ms from the first client's close to the last peer's, real | 52, 44, 35 | 6, 13, 3 |
| A dead namenode is redialled after 150 to 350 ms, and a second later once another serves. Polls for revocations wait 0.5 s. | dials in the first quarter of a second, real | 1,602, 2,291, 2,406 | 589, 743, 730 |
| | in the first second | 6,330, 5,876, 7,737 | 1,979, 1,923, 1,611 |
| One process's pause gives no other more time. | longest write, ms, simulated, with the close unseen | 787, 773, 796 | 450, 429, 436 |
| A query's hedge goes only by what the coordinator has answered as coordinator. | longest query, ms, the same | 654, 710, 684 | 375, 368, 356 |

The real runs had all the changes at once, and the first two rows measure what only that change touches. In the simulator the second alone cuts the dials from 1,960 to 690, and each of the last two was switched off alone.

The last was a bug that the script found. A member that declined during the election was charged eight times its time. Once it was the coordinator, that figure set how long a query would wait for another member, and the dead one was such a member.
The last two changes are both needed for the query's gain.

Whole nights on this machine say little, since its load was 160 to 200 on 32 cores. Alternately, at scale 0.05:

| | from the kill to serving, ms | longest stall, s | analysts' p99, ms | seconds |
|---|---|---|---|---|
| before | 226, 216, 180 | 1.12, 1.28, 0.59 | 598, 843, 404 | 2.3, 2.0, 1.6 |
| after | 223, 149, 128 | 0.91, 0.59, 0.53 | 472, 244, 339 | 2.0, 1.7, 1.6 |

**The price.** A namenode that is held up for over 180 ms no longer buys the others time, so under overload one of them may be evicted at 250 ms where it had 600. Shorter delays still count for all, and [so does a second pause](reviews/last-changes-0.8.0.md#evictions).
A coordinator that refuses a dial though it lives is tried again after 0.25 s, and not 8 ms. A namenode that restarts and takes over at once may be found 0.35 s late, and had been 0.2.

## What the reduces wait for

An attempt's `started_ms` is when it had its slot *and its input*. `queued_ms` covers both waits, so the timeline also says when each stage opened. `table` now prints that for the last stages.

| after a job's last map | s | how we know |
|---|---|---|
| the seal: two requests and a commit, behind the tasks' commits | 0.15 to 0.3 | 24 jobs on 30 nodes, where a commit took 0.1 s |
| waiting for the job's crew | up to 0.25 | the rule, and the scripted board |
| fetching the input, and the slowest reduce | 0.15 to 0.3 | the table at full size |

Those add up to the 0.8 s. A stage that would end within 250 ms left idle workers alone. That suits maps, since each new holder costs every reduce a call. A worker that joins for a reduce costs only its own handshakes, so reduces now wait 40 ms.
On the scripted board 300 reduces start in one wave, and took two. It matters only with over 32 workers, and we did not measure it on real ones.

We did not reproduce the large sort's 1.2 s. Its reduces count as begun only once they have the rest of their input, over links that are full, so it may be just that. The new lines of `table` will tell.
The 0.2 s before the first task are the [17 to 20 round trips](start-and-tail.md) of submitting and planning, at 10 ms each. We left them.

## What stands in the way

- **The guard of 100 ms for analysts.** In a night of 2.5 s it allows one outage of 125 ms. The protocol takes 100 to 125 at this round trip, and the dead process 50 or more before that. Evicting the paused member holds some queries for 105 ms too.
  Only the round trip for the members' room could go without a change of protocol.
- **Freeing the dead process's memory**, at 0.12 ms for each MB. A coordinator with 2 GB is given up by its silence first. A thread with a table of descriptors of its own would close at once. We did not build it, since a write to one of its descriptors from another thread would go to the wrong file.
- **The pause costs writers its whole 0.3 s**, since every commit needs every member.
- **A busy mount** adds [0.7 s](folder-leases.md#in-the-night) to the writers' stall.
