# After a power cut during `node retire` of a dead namenode, writes wait and the command cannot be run again (open)

**Showed.** A power cut during `node retire` of a dead namenode [stopped writes](../runs/promise-checks.md), until `admin declare-lost`. [The same for a join](interrupted-join-of-a-namenode.md) is fixed.

**Cause.** A cold start waits for every namenode in the list, and changing the list needs a commit.

**Why it cannot go on by itself while arbiters have no disks.** nn3 is dead, the view is nn1 and nn2, and the retirement has committed nothing, as in the script. Call those two disks S. Both histories end with nn1 and nn2 starting on S, and nn3 silent:

1. The power fails.
2. nn2 dies, and nn3 returns. nn1, nn3 and the arbiter form a view, as L2 of [the protocol](../../verify/model/PROTOCOL.md) promises, and confirm a commit. The power fails, and nn1 comes back on S. That is one old disk, which the guarantees allow.

Arbiters have no disks, and datanodes need not have heard of that commit. So nothing that runs differs, and going on in the first loses a commit in the second.
So it must wait for nn3 or for the operator's word, or forbid the view in the second, or allow no old disk. The last two give up more than this bug costs. An independent reading found this sound, and proposed the last option below.

| option | verdict |
|---|---|
| The command declares the namenode lost. | Built and undone: it [lost a commit](retire-loses-a-commit-in-silence.md). |
| Leave barred namenodes out of rule (c). | Unsafe, since the others may have missed the list that admitted one. Nor is nn3 barred in S. |
| Both others record that it is out, and both must clear that before it is a member. | It forbids the view in the second history. Any evicted namenode, even one that was only slow, could then not stand in for a member that dies, and writes would wait in plain double faults that they now ride out. |
| Give arbiters disks. Everybody in a group syncs the view that it accepts. A group may go on if it has all of a view's members and its arbiter, and none has a later view on disk. | Left to try, and not yet in the model. Any successor is on two of those disks, so one old disk cannot hide it. Arbiters would need folders, and an old one would count as the one lost disk. |

We worked the last option through on paper, and built nothing. A successor of the view of nn1, nn2 and an arbiter is accepted by the arbiter and a member, by rule (a), or by both members, by (b) or (c). So we found no history in which one old disk hides it. But:

- An arbiter with an empty disk must not vouch, nor one of an earlier release. It needs a folder, a new record and new replies, where deployments have been told to give it no disk.
- A later view that was accepted and never became active looks the same as one that did. If it names nn3, the group must still wait. So must a group whose power failed before nn3 had left the view. The script's case would be mended, and not its kind.
- It adds an fsync on each node to every failover, and a fourth rule to the election, which must be in the model first.

Datanodes' marks cannot stand in for the arbiter's disk, since in the second history a `mkdir` leaves none. That is [the same gap](rollback-that-no-datanode-heard-of.md) as for rollbacks.

The fault check declares nothing lost itself, so a run with `--namenodes` can stall on this.

**Test.** [A script](../../bugs/open/interrupted-change-of-namenodes).

**Found by.** The fault check, on seed 18202.
