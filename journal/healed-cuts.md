# Recovering from a cut as soon as it heals

**The problem.** After a cut between a client and two of three racks healed, the client's writes stayed stuck for about as long again.
TCP doubles its pause between retransmissions, so the old sockets slept on while a new client wrote at once.

A channel did replace a silent connection, but only when a call on it timed out, after 5 s for a put. No put lasted that long. The upload
gave up on the silent datanodes after a second, settled for two copies in one rack, and dropped its other calls. The coordinator refused
those two copies, and the client began again on the same sockets.

**Why our checks missed it.** Without racks any two copies will do, so the client moves on and never needs the stuck sockets. The simulator's
network has no back-off. The fault check's limit is 30 s, which a short cut does not reach.

**The options.** Only the last was built.

| option | why not |
|---|---|
| Also hang up when a call is dropped | Slow peers would lose even more connections, and handshakes feed an overload ([crowd](crowd.md)). |
| `TCP_USER_TIMEOUT` | It also ends a connection whose peer is alive but has no room. |
| `TCP_RTO_MAX_MS` | It needs Linux 6.15. |
| Read `TCP_INFO` each second, with keepalive probes on quiet connections | Chosen. |

The end that dialed now closes a connection when the peer's machine has acknowledged nothing for 4 s, over two tries or more. That is in the socket,
so it covers clients, replication, datanodes' copying, the shuffle and workers' polls alike. Since cuts are now told from slowness, a connection that
is merely silent is kept for 30 s, where it used to be replaced after 2 s.

**What was seen.** Six datanodes in three racks, 64 MiB blocks, one client with eight small writes in flight, and nftables dropping all that was sent to
two racks' datanodes. All ran in one network namespace, once each, on a busy machine. The time is from the healing until eight more writes had committed.

| cut | before | after |
|---|---|---|
| 3.3 s | not run | 0.4 s |
| 14 s | 12.4 s | 1.1 s |
| 28 s | 26.3 s, and 8 writes failed with "too few datanodes are in service" | 0.3 s |

**Known gaps.**

- A worker's heartbeat connection is left alone, because the scheduler takes its closing for the worker's death. The worker's polls do recover at once.
- A quiet connection costs a probe and a wake-up each second, until it is closed as idle. This has not been measured on a large cluster.
- A peer that has had no room for long is probed rarely, so a cut that begins then is noticed late, or by the 30 s rule.
