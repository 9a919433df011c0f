# A datanode that is slow, and not dead

## The problem

[A client passes over](client-uploads.md) a datanode that answers nothing, and waits for one whose queue moves. That is right past overload, when all are slow, and wrong when one is.
Nothing told the two apart, or told an operator. Each client also found a hung disk for itself, and forgot it after half a second, since the datanode still answered probes.

## Who judges

These are reasoned; only the last was built.

| option | |
|---|---|
| each client compares the datanodes that it uses | a task makes a handful of calls, and a command fewer |
| clients tell the coordinator | any user could then have a datanode shunned |
| the coordinator compares the length of queues | it accuses the popular, such as the datanode beside a heavy writer |
| each datanode times its own work, and the coordinator compares them | chosen: [`vitals.rs`](../crates/data/datanode/src/vitals.rs) and [`health.rs`](../crates/meta/block-manager/src/health.rs) |

A report carries the time for each fsync or MiB written, the age of the oldest write in hand, and how late the process wakes. A datanode is sick at five times the median,
so that one which is ten times slower is well clear of the line. The thresholds are reasoned, not tuned. **It cannot see a slow network, or a disk that is slow only to read.**

A sick datanode gets no writes, and so has nothing to be judged on. A trickle of users' blocks would make them pay for the test, so it writes 1 MiB of its own twice a second.

Readers hear of it from the datanode itself, in the answer to any read or probe. The directory that clients keep may be 10 s old, and side reads never reach the coordinator.

A datanode whose disk hangs counts as absent when a commit asks for two racks, or the last one in its rack would stop all writes. We do not make its copies again: disks do come back from a hang,
and an operator can stop the process. But no copy is given up on the strength of its own, and `wait-safe` waits.

## The write that waited 23 s

Once, with a rack paused, another datanode's disk slow and two failovers, a write waited 23 s though three datanodes in two racks were well. **We no longer have that run's record, so what follows is a cause that fits, and not a proven one.**

We first suspected the failovers, since each new coordinator presumes that the paused rack is alive. In the simulator, 100 seeds of that story gave no wait over 2.7 s. But its disks have no queue.

A block is safe with copies in two racks. With one rack paused, a writer may well have two receipts from a second, and its only put to the third on the slow disk. It counts on that put for as long as the queue moves, up to 30 s,
and so never tries the healthy datanode next to it. A scripted test of just that waits without end. The writer now stops counting on a sick datanode after a second.

## What was seen

With one datanode's ext4 frozen for 0.2 s at a time, it was named after 2.5 s, and trusted again 7.4 s after the last freeze. After a hang of 16 s that takes longer,
since the one long write must fade from its mean.

[sick-workers.md](sick-workers.md) has what one costs a night.

## One slow write

In a quiet night on 250 machines with shared virtual disks, 20 of 500 healthy datanodes were called slow, and in a small crowd 5 of 100. The crowd's log showed no write in hand at the time.
A mean was reported for 5 s after the last write, and 2 s of evidence convict. So one slow fsync was enough, if it was the last for a while.

| option | |
|---|---|
| a datanode that has seen a slow write tries its disk again | on spinning disks every write is slow, so idle ones would write for ever (reasoned) |
| leave the longest write out of the mean | kept, but no cure: four small crowds on a busy disk still named 7 to 25. We suppose that one stall catches several writes |
| also stop reporting after 1.25 s without a write, which is too short to convict | chosen: two crowds named 3 and 0. The price is that a slow disk which is seldom written to is not found |

A datanode that was stopped for nine tenths of the time, one whose disk was, and one whose disk hung were still named, after 3.3, 5.1 and 2.4 s. We did not run it on the 250 machines again, and did not look into the 4 datanodes that were called starved there.
