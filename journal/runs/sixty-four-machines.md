# The promises on 66 machines

**The question.** Release 0.8.0 had been checked under faults only on one machine, where all clients share a clock, a kernel and a loopback link. Do its promises hold when the
clients are on 60 machines too, and are cut off, paused and lose power with the nodes? Only separate machines give a mount's lease a clock and a link of its own, make a crowd large enough for
routes of several hops, and cut the power of 63 disks at once.

The tools are in [verify/faults/machines](../../verify/faults/machines/README.md). They were written apart from the system's code, which was read only to learn how to reach each path.

## The first run: every promise held

The program was `e3b0942d`, in the profile `quick`, with blocks of 8 MiB and the default timeouts. There were 66 virtual machines in two sites: three namenodes of 8 cores, two machines with an arbiter and a
scheduler each, one for the clock, and 60 of 2 cores. Each of those had a datanode, a worker, a gateway, two mounts and a recorder. Half of the recorders had a timeout of 5 s, and half of 30 s.
The load ran for 15 minutes, and 72 faults were dealt in 13 of them. Then all machines lost power once more, and everything was read.

| fault | times | what |
|---|---|---|
| partitions | 30 | For 3 to 35 s. Six were one-way. At least seven stranded the coordinator where clients still reached it. Others cut one machine or ten off from all, ten from the namenodes, 20 from 20 others, or one site from the other. |
| power cuts, which drop what was not synced | 17 | Six were of all machines. The others were of one namenode, all three, both arbiters, ten storage machines or a site. |
| pauses | 15 | For 2 to 24 s: a namenode, an arbiter and its scheduler, ten storage machines, or a site. |
| slow links | 7 | Up to 700 ms, 20% loss, reordering, duplicates, or 10 Mbit/s. |
| slow disks | 3 | 20 or 100 operations a second. |

There were 30 reigns and 90 views. No process ended by itself. `fsck` read 379,015 copies, found none missing or corrupt, and found the namenodes alike.

| what was judged | how much | how we know that the path was taken |
|---|---|---|
| transactions on lists, tables and boards | 97,608 commits, 18,390 conflicts, 816,677 new files | `txn outcome` settled 229 that were unknown or whose client was killed: 135 committed, 94 aborted |
| appends through mounts | 18,931 | |
| folder leases | 4.6 million answers about boards by 120 mounts, through 2,029 changes | In the last three minutes 211,618 opens left only 69,405 lines in the audit log. That log had 14 gaps, so the difference is somewhat too high. With leases off, on one machine, there were more lines than opens. |
| queries at members | 1.8 million about boards, and 348,000 about gates | In those minutes, namenodes that were not the coordinator recorded 55,615 refused queries and 30,247 reads. |
| patches | 55,990 commits | Each overwrote enough separate ranges. Written cells were seen in 60 blocks that the cluster had made, which takes a fold. |
| routes | 3,606 reads in 64 rounds | In 2,955, the reader's datanode sent at least a quarter of a file of which it had no copy. Datanodes routed round 4,167 silent peers and 423 slow ones. |
| ACLs | 617 withdrawals, and 2.3 million tries | Of those recorded, 337,352 had to be refused and 255,622 had to succeed. |
| the gateway | 26,419 conditional writes won, 9,837 lost, 1,964 abandoned; 657 links revoked | 419 of the writes went in parts. |
| jobs | 1,282, all published, with 24 maps and 3 reduces each | 4,318 attempts failed, 6,239 were duplicates, and 105 were interrupted. No map had to be recomputed, so that path was not judged. |

The doctor planted 21 breaches in this record, one at a time, and the judge found each under the right verdict. No bug was planted in the program.

### What cost time

- No commit was acknowledged for over 2 s on 17 occasions. Each was a fault after which the documents say that writes wait: no namenode had power or only one could go on, or a member went together with the view's arbiter.
  The longest, 12.8 s, was a power cut of all machines, 7 s long, while all namenodes' disks were slow.
- **A crowd is as slow as its silent relays.** One read of 20 MiB began just as ten machines and the coordinator were cut off. The 50 other machines mostly took 3.3 to 6.2 s. One of them, with the timeout of 5 s,
  gave up: by the time that it had waited, its ticket was the old coordinator's, and it had no time left to ask for another. That is a clear error, and breaks no promise.
- Two PUTs got `ServiceUnavailable` across a failover, and said rightly that they had changed nothing.

### What it cannot see

- The bounds on a call's times were 2 to 3 ms apart at best, and widen while a machine is cut off from the clock's. A shorter staleness shows only if one thread sees a newer answer and then an older one.
- All clocks ran at the right rate, so the leases' one assumption was not strained.
- No disk was lost, rolled back or filled. There were no batch scripts, locks, snapshots or coded blocks. The network was a tunnel with large packets.

## The second run: every promise held

**The question.** Do the promises still hold on the frozen program, `8a1b122b`, under the same plans?

The machines, the load, the seeds of the 72 faults and the judge were those of the first run, and it was run once. All twelve verdicts held, and no process ended by itself.
After the last power cut, `fsck` read 346,594 copies, found none missing or corrupt, and found the namenodes alike.

| what was judged | how much |
|---|---|
| transactions | 93,146 commits, of which 52,944 were patches; 18,246 conflicts; 785,820 new files. `txn outcome` settled 160: 62 committed, 98 aborted. |
| mounts | 18,153 appends, and 4.5 million answers about boards |
| routes | 3,471 reads, 2,918 of them passed on by a datanode with no copy |
| ACLs | 592 withdrawals |
| the gateway | 25,763 conditional writes won, and 9,315 lost; 595 links revoked |
| jobs | 1,239 published. Again no map had to be recomputed. |

- No commit was acknowledged for 2 s or more on 15 occasions, at most for 10.5 s. Each began during a power cut of several namenodes, or a fault that took a member and an arbiter together.
- Three writes at the gateway got `InternalError`, and said that they may have committed, as the guide allows.
- There were 5% fewer commits than in the first run. One run of each does not tell whether that is the program or the machines.

The doctor was not run on this record. What the first run could not see, this one could not either.
