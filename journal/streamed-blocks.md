# Sending a block while it fills

## The problem

A writer gathered a whole block before it sent any of it, and three more could be on their way. With blocks of 64 MiB one stream held 300 MiB, and nothing bounded the sum over a process's open files.

Holding the block had one great merit. Whatever happened to the datanodes, the writer could send it all again. A task may fill a block over hours, and its bytes cannot be made again without those hours.
So whatever takes the place of that memory must survive a rolling restart, a power cut in the whole hall, the loss of a disk, and a drain.

## Options

Only the last was built. The others are reasoned.

| option | why not |
|---|---|
| End a block early when memory is short. | 96 open files would get blocks of 3 MiB, for good. |
| Spill the block to a local file. | Every byte is written once more, and a worker's folder may itself be memory. |
| Send parts early, as datanodes already took them, and free them. | A restart forgets such parts, so a power cut would fail every running task. |
| Give each beginning of a block a receipt, and let the block grow. | Repair and `wait-safe` would cover it for free. But copies of one block would differ in length, and the block manager's rules rest on a block being written once. |
| End the block where a datanode fails. | The copy that is lacking must be read back all the same, and files get short blocks. |
| **Durable unfinished copies, which their writer looks after.** | Chosen. The namenodes' rules do not change. |

## How it works

A stream is sent in *stretches* of 16 MiB. Each is an ordinary upload, so it moves past a dead, slow or full datanode by the same code as a whole block. It ends with `Keep`, which is one fsync.
The last stretch goes by the old `Put`, with the length and checksum, and earns the receipts. A file of up to one stretch is sent exactly as before.

- **We do not send each part as it fills.** Sixteen in a row are one run on a hard disk, and the failure detector needs no notion of a call that is waiting for its writer.
- **The writer keeps no account of what a datanode has.** `Keep` answers with the parts that are lacking. The writer sends those from memory, or reads them back from another holder and checks them against the hashes that it kept.
- **A slot for an unfinished copy promises nothing.** It is never changed, so it cannot be torn. A restarted datanode finds the parts by their CRCs, when it is first asked. The finished copy takes the next slot: with one slot, a power cut in the last fsync could lose the first 48 MiB.
- **A resting writer asks after its copies every 2 s,** with its old ticket, so that 20,000 idle streams cost the coordinator nothing and outlast its absence. It replaces a copy that is gone, or whose datanode is draining. A datanode drops one that nobody has asked after for 15 minutes, or for 20 s if its transaction has ended.
  At first only an abort dropped it early. The fault check found the space of copies that a committed stream had left behind; the simulator's short limit had hidden them.
- **The 32 MiB count only what is not yet on two disks.** If they counted what a lagging third copy still needs, one slow datanode would stop the stream, where before it held one block in three. Those bytes count in the process's budget of 512 MiB.
- **When gathered parts fill half of that budget, the stream with most sends them early.** Many open files then cost more fsyncs, but their blocks stay whole.

## What it gains by itself

These are from `verify/yardsticks/cost-per-gb` on ext4, on a busy machine. The peaks are of whole processes. We did not find out why a command's is so far above the 33 MiB that its stream may hold.

| | 0.2.0 | streamed |
|---|---|---|
| `put`, peak MiB | 288 | 92 |
| a worker with one task's stdout; with two | 290; 360 | 83; 139 |
| all of a worker's processes, while a task writes 64 files of 24 MiB through its mount | 761 | 427 |
| four `put`s, GB/s | 0.70 | 0.74 |
| one `put`, GB/s | 0.54 | **0.35** |

## What it costs

- If all of a block's holders are away for the writer's whole timeout, while it has a stretch to send, its transaction fails. Before, it would have used other datanodes.
- A drain waits until no writer has asked after an unfinished copy there for 20 s. But `wait-safe` cannot count such copies. Taking all three disks within the seconds that a writer needs to replace one fails its transaction.
- **A paused datanode costs a stream about 0.2 s more.** In six tries each on a busy machine, the median `put` of 256 MiB went from 0.99 s to 1.10 s with a pause in 0.2.0, and from 1.04 s to 1.32 s now. We suppose that it is the newcomer's catching up.
- A lone stream is on one set of datanodes at a time, and was on three. On hard disks it goes at one disk's speed.
- A mount still commits each layer as blocks of its own, so many files that are open there at once still get small blocks.

## Tests

`scripts/simulate 0 --seeds N --streams` strikes at a random message or disk write of a stream. It kills, pauses, cuts off or cuts the power of one, two or all datanodes, and of the coordinator. In rests it replaces every disk in turn, or two at once, or drains
all datanodes but two. No transaction may fail, and the file must be in the fewest blocks. It catches a `Keep` without its fsync at seed 107, and a writer that replaces no copy at seed 5.

Its first 4,000 seeds had three failures. In each the coordinator lost power, and a session with a lease of 2.0 to 2.1 s expired before its client had found the next one. The other stories allow that. This one now uses the shortest lease that can be configured, 10 s.

Seeds only sample the points, so [a sweep](../verify/sim/src/scripts/stream_sweep.rs) tries them all for one block of three stretches, each of one part. At each of its 65 messages, each holder in turn crashes, loses power, loses its disk or is cut off;
or all datanodes lose power, or the coordinator or the writer is killed. The 975 runs take 35 core-seconds, and found no bug. A `Keep` without its fsync fails 19 of them, all with every datanode's power cut: no single failure shows it.
A receipt without its fsync fails even the undisturbed run. The sweep has one schedule, though ten others passed by hand, and its writer sends to each holder itself. Stretches that datanodes pass on, and faults between two writes to a disk, are left to the seeds.

## Waiting for holders, and paused ones

**A task now waits for its block's holders,** if the coordinator has lost them too. Waiting for ever would hang a task whose three disks are gone, and the grace before a repair is shorter than a reboot.
So it waits for as long as it has run, and for 15 minutes at least. A commit does the same for a finished block. After the first timeout it tries only when a holder returns, or every 30 s, since each try sends a stretch to strangers.
A holder that runs on but is cut off still drops the copy after 15 minutes. The simulator kills all holders at a random message, for one to five minutes.

We had blamed a paused datanode's cost on the newcomer. Reading the code gave two other causes. Each stretch waited for the paused copy until that was found out, and a part that it had claimed was waited for twice, for 100 ms each.
A stretch now waits only for a datanode that has answered since it began, and a claimed part for two usual sends, or 25 ms. The two were not measured apart.

`verify/yardsticks/lone-streams --runs 4` on tmpfs, with 256 MiB over TLS, alternately on an idle machine. Each figure is a run's median, in seconds.

| | 0.2.0 | now |
|---|---|---|
| `put` | 0.54, 0.54, 0.56 | 0.51, 0.57, 0.47 |
| with a datanode paused; the worst of twelve | 0.73, 0.83, 0.69; 1.05 | 0.82, 0.77, 0.68; **1.12** |
| `cat` | 0.20, 0.21, 0.23 | 0.20, 0.24, 0.20 |
| with a datanode paused; the worst of twelve | 0.52, 0.57, 0.55; 0.63 | 0.54, 0.54, 0.52; 0.56 |
| writing through a mount | 0.74, 0.81, 0.78 | 0.63, 0.72, 0.60 |
| reading through a mount | 0.29, 0.33, 0.31 | 0.30, 0.34, 0.28 |
| one `put` of 512 MiB to ext4, GB/s | 0.58, 0.56, 0.65 | 0.57, 0.52, 0.59 |

So lone streams are no slower than in 0.2.0, beyond the spread. The earlier signs of that were from an overloaded machine. A pause adds 0.26 s to the median `put`, against 0.19, which is within the spread of either.
