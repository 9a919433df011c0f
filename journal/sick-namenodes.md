# One sick namenode

## The problem

Every commit waits for every member. A dead member cost 0.6 s, but one whose disk had frozen cost 5 to 6.6 s, and lost packets 2.8 s
([the fault check](fault-check.md)). A member was evicted only after 5 s of lagging, because on one machine all disks stall together for
seconds, and evicting one of them then helps nobody.

Reading the code showed three more waits behind that one. A frozen namenode still called itself fit, so it would be invited back, and hold up
the change of view for 2 s. A PROBE waited 0.6 s for the very member that was to be evicted. And an evicted member that happened to answer the SEAL
had to accept the INSTALL too.

None of what follows touches the protocol. It changes who proposes, when, and which repliers are picked for the group.

## A disk that stalls

| option | |
|---|---|
| lower the 5 s to 0.5 s | evicts a healthy member whenever a shared disk stalls (reasoned) |
| 0.5 s, stretched to four times what the peers have lately taken | not enough. A shared stall may catch only the last of the three in its write. The others then have nothing to write, and look healthy (reasoned, and now a test) |
| the same, and the others try their own disks meanwhile | chosen: [`pace.rs`](../crates/meta/commit/src/outliers.rs) |
| seal everyone, and keep those who answer in time | the same experiment, but it stops commits and costs each disk two more fsyncs just when all are busy (reasoned) |

Heartbeats carry the age of a namenode's oldest unfinished write. A member that hears of one over 100 ms rewrites its own promise, ten times a second
at most. If that stalls too, the limit grows four times as fast as the stall does. The same figure keeps an evicted namenode out until its disk is quick again.

A paused member would have been caught by the new rule 0.1 s before its silence, and made to wait for readmission. So one that has been quiet for 0.3 s is left to the old rule.

With one name-replica's ext4 frozen, the longest of twenty writes took 557 ms, on a busy machine.

## Lost packets

A follower that loses packets is late with its votes, and the rule above finds it. A coordinator that loses them sees everyone late. So each process
reports whose heartbeats keep pausing, on the connection that carries nothing else, and a namenode stands down if all such links are its own ([`loss.rs`](../crates/meta/commit/src/packet_loss.rs)).

The longest stall in 20 s, from 100 seeds of the protocol's tests. They model TCP without fast retransmission, which is harsher than the real thing.

| who loses packets, and how many | no rule: median, worst | two pauses in 3 s | and a long pause counts twice |
|---|---|---|---|
| the coordinator, 10% | 1.22, 3.02 | 0.22, 1.31 | 0.22, **1.31** |
| the coordinator, 30% | 2.01, 5.95 | 0.48, 2.16 | 0.40, **1.21** |
| a follower, 10% | 0.61, 3.01 | 0.21, 0.62 | 0.21, 0.62 |
| a follower, 30% | 1.41, 5.10 | 0.57, 0.65 | 0.43, 0.62 |

The last column also counts peers that have just fallen silent as able to take over. **The goal of 1 s is missed in 4 of the coordinator's 200 runs.** A single pause cannot
yet say whose fault it is. With real TCP and 2, 10 or 30% loss, four episodes at the coordinator stalled writes for 0.81 s at most.

That run showed a mistake that the tests had not. Standing down earned the same back-off as an eviction, and the evidence outlasted the first wait, so five seconds of
loss kept a namenode out for 25 s. It now stays out for 3 s after the last evidence. The run also showed a lossy coordinator evicting a healthy follower, half a second before it found
the fault to be its own. That still can happen.

## A starved process

A namenode that runs for 10 ms in every 100 is never silent, and never 100 ms behind, and yet every commit waits for it. We noticed this only when we wrote the sick night.
It now stands down when it has been late for its ticks for over half of the last second, and two others for under a quarter as long ([`starvation.rs`](../crates/meta/commit/src/starvation.rs)).
That passed the office round when it was the load that starved the coordinator, so a successor that is starved within 10 s [now stays](admission.md#small-crowds).

## A coordinator that the datanodes cannot reach

| option | |
|---|---|
| hand over when all datanodes are down | when they really are, the office goes round for ever (reasoned) |
| have the other namenodes dial the datanodes | new connections, to tell us what we can already see (reasoned) |
| count who calls | chosen: [`callers.rs`](../crates/meta/namenode/src/node/callers.rs) |

A datanode whose report goes unanswered already asks every namenode who leads. So each namenode counts the datanodes that called it in the last 2 s. A busy coordinator
is called by as many as the others are, and dead datanodes call nobody. One that has half as many as another, for 1.2 s, hands over, and those that are cut off too go last in line.

## What the fault check then found

Its first run with sick machines kept every promise, but twice a hung disk stalled writes for 7.9 s. Each time another namenode had lost power behind a cut network just before. Eight seconds
after the cut healed, its kernel delivered a heartbeat of the dead process. The coordinator took that for a restart, evicted the healthy successor, and so needed the hung one.
A heartbeat from another incarnation is now ignored while the one that we know is still being heard. We do not remember which incarnations are dead, since a late heartbeat could put the living one on that list.

With two namenodes sick at once, the same run showed a view of two keeping a hung member although a merely slow one was waiting, and two slow ones changing places twice a second. Both are mended.
The same seed then gave 0.59 s at most for a hung disk. A coordinator whose own disk hangs in a view of two still waits for it.

## Why our checks missed these

The protocol's test of a slow member asked only that it be gone after 15 s. No test measured the wait of a writer, and the fault check allows 15 s.
`tests/protocol/sick.rs` and the simulator's `scripts/sick.rs` now do, in simulated time.
