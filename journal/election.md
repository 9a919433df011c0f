# The election, and why it is not a majority vote

## The problem

Two-phase commit needs every participant. One paused name-replica, or a coordinator that dies between prepare and commit,
stalls every writer; HDFS takes 4 s to get over a killed namenode and 120 s over a paused one. So somebody must be able to
go on without the missing node. But silence cannot tell a dead node from a cut cable, and the other side may be going on too.

## What we do

`verify/model/PROTOCOL.md` has the rules and `crates/meta/commit` runs them. Every member of the current *view* votes on every commit.
A view is replaced only by a group that *covers* it:

- **(a)** its arbiter and one of its members, or
- **(b)** all its members, or
- **(c)** every namenode of the roster.

The group first *seals*: each promises to stop working for earlier views. Any such group holds a member, so the old view can
commit nothing more. Any two such groups meet, in the arbiter or in a member. The proposer installs the group's best log,
and that settles what was in doubt: a batch in that log is committed, and any other is aborted. Each decided batch was on
every member's disk, so one member is enough to have them all.

## Why that is not a majority vote

Nobody counts. Two namenodes of five go on if they have the arbiter, and four of five wait if they have neither it nor the
fifth. A commit needs *all* members, never most. The arbiter holds no data and takes no part in a commit. With two members
and an arbiter the rule does come to "two of these three"; with more it does not. MySQL NDB Cluster is the precedent.

## Alternatives

These are reasoned, not built.

| option | why not |
|---|---|
| Raft, Paxos, or a lock in etcd or ZooKeeper | ruled out by our design. It would ride out a slow replica with no stall at all, which we cannot |
| timeouts and a fixed order of rank | a cut yields two coordinators |
| leases | safety would rest on clocks, and a paused process cannot know that its lease has run out |
| fencing through shared storage or a power switch | needs hardware, which is then the thing that must not fail |
| three-phase commit | unsafe once the network can be cut |
| an operator fails over by hand | safe, and takes minutes. It remains the last resort: `declare-lost` |

## Exactly when writes must wait

Briefly, during any view change. Beyond that, for as long as either of these holds:

1. Fewer than two namenodes that can reach each other can write and have caught up.
2. Some namenode is missing, *and* those who are here do not cover the last view that they know was active, or a later
   one that was installed on any of them. A process that has restarted covers nothing, since it has forgotten what it
   consented to. So writes wait:
   - when a view loses its arbiter and a member together, or the second before the first has been replaced;
   - when a member is lost while no arbiter is running;
   - when every member has died or restarted, and a namenode is still down;
   - at a cold start, or the first start, with a namenode down.

The second ends when the missing namenode returns, even empty, or is declared lost while every arbiter runs. A majority
system would go on in some of these cases. In exchange, we survive a disk that silently rolls back, and need no third copy
to commit. `docs/operating/runbooks.md` says what to do.

## Deciding when

No promise rests on any of this. Only the stall does.

- **Killed.** Our connection to the process closes, and we act at once.
- **Paused or cut off.** Heartbeats go between all pairs every 50 ms, on connections of their own and beside the batches too;
  600 ms without any message gives a peer up. Each heartbeat says whether its sender hears the receiver, so a one-way cut shows at both ends.
- **Waking.** A process measures silence in its own time awake: a gap between ticks counts for at most 100 ms.
- **Slow.** A timeout on votes would evict somebody whenever datanodes saturate a shared disk. A member is instead judged
  against the two fastest, and goes when it has been behind them for 5 s more than it has not. A slow coordinator applies
  the same rule to itself, stops saying that it leads, and is taken over from. For the same reason a view change waits out
  busy disks; our first version started it again after 2 s, which only gave them more to write.
  Since then a member that has stalled outright goes after 0.5 s: see [sick-namenodes](sick-namenodes.md).
- **Flapping.** Nobody answers a PROBE while it hears a working coordinator, so an outsider cannot unseat one. Readmission
  is free the first time and doubles from 0.1 s to 30 s, unless the view needs the node.
- **Reads** ask only the arbiter, in rounds that all waiting reads share, and turn to the members if it is late.

## Figures

`cargo run --release -p pactfs-replica --example commit_times`: the name-replicas alone, in one process, with TLS, fsync and four
writers. One run, at a load average of 73 on 32 cores. Clients' own time to find a new coordinator is not included.

| longest write stall | killed | paused |
|---|---|---|
| coordinator | 15 ms | 573 ms |
| another member | 14 ms | 557 ms |
| arbiter | 20 ms | 13 ms |

With no fault the longest wait was 12 to 15 ms. A fresh cluster had all its members and an arbiter 22 ms after its last node
started, and 54 ms in another run.

Ten fault-free minutes of the same (`-- 600`, at 77379db) evicted nobody. Compilers and other benchmarks shared the machine
and its disk: the load average ran from 15 to 93, with a median of 44, and for 45 s we added 24 writers of synced 1 MiB
files. The longest commit took 606 ms. So no fsync of several seconds occurred; those are tested only on pretended disks.

With whole clusters of processes and real clients, at 152d8db and a load average of about 60, once: the longest wait of 16 writers was
0.05 s with a replica killed and 0.07 s with the coordinator killed; 0.56 and 0.61 s with them paused. A whole cluster of a926ef4's
code took 3,102 writes in ten fault-free minutes, at loads from 28 to 76 on 32 cores, and proposed no new view.

## A healthy member is evicted

On 128 machines a name-replica once left the view for 0.4 s, and the log did not say why. We suspected a slow fsync, or a busy runtime. The
night's own figures ruled both out: no write had stalled for over 0.19 s, so the member had gone on voting. And the coordinator had
proposed four views in 80 ms. That is what the code did when a namenode answered a PROBE but its heartbeats were overdue: it was planned
in, and the round then failed for want of it. So the heartbeats alone were held up, for about a second. Why, we do not know; two timeouts
of TCP in a row, on a connection that carries little, come to just 600 ms.

Now any message counts as a sign of life, heartbeats take both connections, and a namenode that cannot be reached is not planned in.
The 600 ms stay, since they are most of the stall when a process is paused. Both ends log when they lose touch and how, a process logs
when it was itself held up, and each proposal gives its reason.

## What testing found

`crates/meta/commit/tests` runs the state machines through named races and random faults. The first runs found three mistakes,
none of them in the protocol and all in what we had put around it:

- Two proposers traded places for ever (seed 3). A leader answers a PROBE from one that it believes is leading too, and each
  believed so from a heartbeat just out of date. A proposer now gives up if any answer comes from a leader.
- A member that missed the SEAL which evicted it saw its coordinator still leading, and never caught up (seed 111).
- A coordinator whose disk filled confirmed a stale read (seed 122); see `log-and-catch-up.md`.

Seeds 0 to 9,999 now pass, with 45,768 takeovers between them.

We then planted the 25 mistakes of the model's mutant list that are about code. We had expected random faults to find most.
Of the first 24, the tests as they stood missed 10, among them `vote_when_sealed`, `ignore_pending` and even `no_rule_b`,
which rule (c) hides whenever every namenode is up. We added named races, and checks on each message as it is sent.
Each of the 25 has now failed a test, but nine only a named race: random faults alone are weak
evidence here, as the model's own notes warn.
