# Keeping overload from feeding itself

## The problem

On 500 machines with 12 slots each, and no fault, 88,623 changes queued for the sequencer, healthy datanodes were marked down 75 times, and
`status` said that nothing was writable. [The crowd](crowd.md) failed in a like way. From the code, four things turned slowness into more work:

| what | why it fed itself |
|---|---|
| Heartbeats, renewals, the scheduler's lease and the sequencer shared threads with every client's requests | A busy process looked dead, and each suspicion caused copying or a takeover |
| A call was sent again after 3 s, and a handshake was begun again after 5 s | TCP had lost neither, so the slow peer did both twice |
| Every request ran to its end, in order of arrival | Work was spent on callers who had gone, and one user's flood stood in front of everybody |
| Clients sent all the blocks that their memory held | Datanodes refused them after they had crossed the network, and late copies were repaired |

Our checks missed these because each fault test has one slow or dead node among healthy ones, and the simulator has no processors to run short of.

## Liveness: a lane, not a priority

A priority inside one queue does not help a heartbeat that waits in a socket or for a thread. So vital calls have [their own connections](../crates/base/net/src/vital.rs),
which say so in their first byte, before TLS. The namenode moves each socket to the right runtime before the handshake, since after a failover handshakes are the
load. A second port would have done the same, but would change every roster and firewall. Telling by the certificate's role is too late, and cannot tell a user's renewal from
the same user's flood. We reasoned about those two and did not build them.

At first we did this only at the coordinator and in datanodes. A starved crowd, below, showed that a client's renewals also queue, behind its own work. Now every process has one vital thread.

Datanodes are judged by each other: each may be silent for longer by four times the lateness that more than half of them share, up to 10 s. A dead rack is less than half, so it is
noticed as quickly as before. The price is that when most datanodes freeze at once, that takes 10 s to notice, not 2.

## Admission

[The limit](../crates/meta/namenode/src/admission/mod.rs) on requests under way follows Little's law, aiming at 30 ms. It replaced a fixed 2,048, which suits creates but would be over half a second of tasks' commits at 0.3 ms each.
Classes are not strictly ordered, or one user's flood would stop the night. A single `stat` is not queued, since it costs no more to answer.

The first queue (a2f79f6) served one request from each user in turn. **That cost creates about 40% past overload.** Three runs on one idle machine of 32 cores, with steps of 3 s; the
program before had one run there, and no analysts beside it:

| creates a second, at so many callers | 1,024 | 4,096 | 16,384 | 65,536 | 4,096 again | analysts' p99 at 65,536 |
|---|---|---|---|---|---|---|
| before: first come, first served | 118,704 | 123,459 | 126,977 | 111,099 | 128,066 | not measured |
| one request a turn, medians | 109,649 | 106,754 | 85,157 | 68,211 | 104,153 | 49 ms |
| 16 requests a turn (41da976), medians of three later runs on a like machine | 110,713 | 123,165 | 119,664 | 102,589 | 115,778 | 34 ms |

Our guess was that a user's requests share a connection, so that serving them one at a time costs a wake-up and a write for each, at both ends. We did not profile it. Now a turn is 16 requests,
and [someone who asks little goes ahead of the round](../crates/meta/namenode/src/admission/fair_queue.rs).

In the same run, 16,384 callers who listed folders gave analysts a p99 of 751 ms. The limit had grown to its most while nothing tested it, and took most of a second to fall. Now it grows only while requests queue.

**Two goals are still missed.** At 65,536 callers, creates kept 68%, 83% and 81% of their best rate, against a goal of 90%; the one run before any of this kept 87%. We have not found the rest.
One suspect is that 2,048 clients each open a vital connection in the middle of so short a step. And in one run, callers who list kept 90%, but analysts beside them had a p99 of 250 ms at 4,096 callers and 197 ms at 16,384, against
100 ms. A listing's answer is encoded and encrypted after its permit has been given back, so the limit does not see that cost; that is from the code. In all these runs no node was suspected, `status` was always confirmed and
writable, and a coordinator that was killed under the most callers was replaced within 0.31 s.

## Listings and creates, again

**Listings.** We had blamed the encoding that the limit does not see. That was wrong: the limit sees it well enough, as time spent waiting for a thread. The fault was the target.
Commits wait for disks, so 30 ms of them costs others little. But 30 ms of reads is 30 ms in the threads' queue, and an analyst's request goes through that queue several times.
On an idle machine of 32 cores, with steps of 3 s:

| reads' target, and least limit | listings a second at 1,024, 4,096 and 16,384 callers | analysts' p99, ms |
|---|---|---|
| 30 ms, 512 | 30,901, 29,878, 29,442 | 51, **201**, **188** |
| 5 ms, 64 | 30,437, 30,310, 30,191 | 42, 23, 27 |
| the same again | 29,715, 30,159, 29,665 | 32, 22, 26 |

A read also waits for the reign to be confirmed. Where that takes 5 ms, a fixed target would drive the limit to its least, and cap reads at about 13,000 a second (reasoned). So the
program adds four round trips, which it times on the vital threads. To give the permit back during the
confirmation would not do: a read would then hold it only while it ran, and the limit would never be reached.

The trial had also, by accident, started the limit at 128. When the real change started it at 1,024 as before, the p99 at 4,096 callers was 142 to 162 ms again. We first blamed noise in the round trips, and were wrong.
Our reading is that a high limit is never reached: admitted reads are served quickly, and the flood waits unread in the sockets, where nobody has priority. So a limit that is not reached now falls back to where it started,
as TCP's window does. The final form has run only on a busy machine, where the p99 was at most 50 ms in two runs, and **not with a slow network**.

**Creates still miss their goal**, with 80 to 84% of their best rate at 65,536 callers. The sequencer is the bottleneck at every step: it is busy 85 to 100% of the time. On a busy machine its threads
took 7.9 µs for each create at 16,384 callers and 10.3 at 65,536, spread over the same functions, none of which grew by more than 0.3 µs. We take that for colder caches, with 2,048 sessions and folders in place of 512.
Those clients also each dialed all three namenodes in the vital lane during the step, because their first renewal waited over 0.2 s for its own handshake. A renewal now waits 2 s before it looks for a successor. All these runs have that:

| creates a second | best step | 65,536 callers | share |
|---|---|---|---|
| as it is | 115,194 and 138,326 | 97,317 and 111,190 | 84% and 80% |
| a target of 8 ms for commits | 113,996 | 88,396 | 78% |
| turns of 64 requests | 132,452 | 102,184 | 77% |
| both | 126,066 | 103,804 | 82% |

None was kept. They were constants changed for a trial, and not designs. We would next give the sequencer a thread that nothing else runs on, and take per-transaction work off it.
The benchmark also counts a namespace that has grown by a million files against this step, which was worth up to 6% here.

## Blocks: a window at the client

[overload.md](overload.md) proposed that datanodes grant room before a part is sent. We did not build that. It adds a round trip, and a block's three copies would still wait in three queues of different
lengths, so that the last is late and is repaired. [client-uploads.md](client-uploads.md) had ruled out a window in each client because thousands of tasks have one block each. But tasks upload through their
worker's client, so there are only hundreds. [The window](../crates/access/client/src/data/congestion.rs) keeps a part's delay under 0.4 s. Three alternate runs, with steps of 4 s:

| blocks of 1 MiB a second | 64 callers | 256 | 1,024 | 4,096 | 256 again | a datanode's peak memory |
|---|---|---|---|---|---|---|
| before | 761, 461, 492 | 693, 482, 463 | 596, 437, 485 | 570, 561, 510 | 642, 543, 610 | 1,082 to 1,089 MiB |
| with the window | 494, 450, 462 | 488, 431, 434 | 535, 477, 467 | 675, 581, 536 | 441, 587, 456 | 530 to 545 MiB |

The step with the most callers is now the best, or within 1% of it; before, it had 75%, 100% and 84% of the best. But **the fall to 60% did not show on this machine even before**, so these runs do not prove that the window
cures it. Its disk may be the difference. The lighter steps are lower with the window in each pair; that program's benchmark also runs analysts, 80 of whose requests a second commit on the same disk, and we did not separate the two.

## Clients

Resends, hedged reads, spare copies and dials share [one token bucket](../crates/base/net/src/budget.rs). A first dial is charged but never put off, since a call has no other way to go. An answered resend earns two tokens, or
the thousand calls that waited out a change of view would leave at the bucket's trickle. On a connection that detects cuts, nothing is sent again at all. A caller that stops waiting sends a *withdrawal*, and the
coordinator's queue and the datanodes' disk queues skip that call. Only calls that have not begun are skipped, which is the same as losing them, so no promise about outcomes changes.

The simulator then found (seed 13950) that a repair which met a full disk queue was thrown away, and blocks stayed short for two minutes. It now waits for room.

## Small crowds

[starved-clients.md](starved-clients.md) has how these came to pass.

`verify/crowd --night --nodes 100 --seed 30481874`, with every map making a read, confined to a few cores that other work also used. The driver runs 600 analysts who do not slow down, and the kernel gives it
no more than any one node. On 2 cores that is a third of its share in the full crowd, for the same analysts.

| cores | program | result |
|---|---|---|
| 5 | 73afcc2 | passed, but writes stalled for 17 s and analysts waited 13 s |
| 2 | 73afcc2 | **failed**: 295 analysts' sessions expired, and the writer's |
| 2 | with renewals on the vital thread, and any request counting as one | **failed**: the writer's session lived, but the driver gave up on a scheduler that had published its job. One healthy member was evicted for 0.3 s |
| 3 | 992b2cb | **failed**: no analyst had a session, but one could not use a ticket within its 10 s, for a minute on end. Three coordinators stood down in 9 s |
| 5 | 41da976, but for the mend to repairs | passed; the driver's writes stalled for 17 s and its analysts waited 13 s. One healthy coordinator stood down. The 2 and 3 cores were not tried again |

We had not expected analysts to have sessions at all. A read that missed, as by a timeout or a ticket grown old, began again in a transaction. That opened a session, which was renewed and asked all three namenodes
a question each second from then on. Such a read now tries again without one, and the question is asked every 10 s. The driver also threw answers away: its timers fired before it had read them. Those timeouts now count only
time in which the process was running.

The rule that [a starved namenode stands down](sick-namenodes.md#a-starved-process) was new, and took overload for sickness. The coordinator is starved because it coordinates, so each successor was too.
Now the first stands down, since it cannot know, and a successor that is starved within 10 s stays. The price is that a coordinator which really is sick then stays as well.
