# One process for a machine's disks

## The problem

Each disk had a process, a key, a port and a unit. With 6,000 keys `node add` took 10 s, and changing a disk needed the cluster's secrets at hand.

## The options

| option | why not, or why |
|---|---|
| One datanode with many volumes, as in HDFS. | Placement, sickness, draining, repair's limits and inventories are all by datanode, and would each need a second level. Gathered folders would change their names in millions of rows. |
| A name for each disk, and route each request by its block. | A ticket may name two disks of one process, and their requests are then alike. |
| A parent with a child process for each disk. | The best isolation. But a TLS connection cannot be handed to another process, so they could not share a port without a protocol before the handshake. |
| **A whole `Datanode` for each disk, chosen by a connection's first frame.** | No request changes, and a failed disk looks to everybody like a dead process. |

It costs a connection for each disk, as before, and clients of 0.3.0 cannot dial `HOST:PORT/NAME`. A panic still ends the whole process. Bounds on memory are still for each disk.

- **Keys.** The receipt key of `dn1.k3f7` derives from that of `dn1`, so a new disk needs no file. A process proves that it may report for a disk by signing with that disk's receipt key, which is all that `node gather` has to hand over.
- **Halting.** A failed fsync must stop all that vouches for that disk. A `Bulkhead` unwinds the caller and ends the disk's tasks. The folder's lock keeps it from being opened again until the last thread has let go.
- **Blank folders.** We first took them whenever no folder had a label. But that is also how a machine looks whose controller has failed. So the process asks the coordinator which of its disks are known.

## What went wrong

The first frame had the call number that the framing keeps for itself, and was swallowed. And repair's tickets named the disk, though its certificate names the process, so an added disk could fetch nothing.
The tests with real processes found both. The simulator runs one disk to a process, and would have found neither.

## Six thousand disks

`verify/yardsticks/many-disks` ran 500 processes of 12 disks in 16 racks, built with `--profile quick`, twice, on one shared machine of 32 cores. They held 1 GiB in blocks of 1 MiB, on tmpfs.
So this shows what the number of disks costs, and nothing of their size. Every read was right.

| step | seconds, at a load of 100 to 280 | at 13 to 27 | the coordinator's cores |
|---|---|---|---|
| start 6,000 disks, 50 hosts at a time | 10.8 | 18.4 | 1.6, 1.6 |
| idle | | | 1.0, 1.3 |
| write, through the driver's pipes | 15.0 | 22.4 | 1.0, 1.4 |
| read, likewise | 4.1 | 5.6 | 1.3, 1.6 |
| `status`; `df`; `wait-safe` | 0.07; 0.04; 0.9 | 0.05; 0.04; 0.8 | |
| code half of it | 3.4 | 3.2 | 1.4, 1.7 |
| failover, until a write; until every disk has reported | 0.9; 1.2 | 1.6; 1.6 | 2.0, 1.9 |
| `maintenance start` for a host | 0.2 | 0.3 | |
| its return after 35 s, with no block moved | 10.6 | 0.4 | |
| kill and restart a rack, until nothing is short; the longest small write meanwhile | 48.8; 2.2 | 2.4; 0.3 | 1.0, 2.0 |
| lose a host, until `wait-safe`, with 30 s of grace | 47.2 | 33.8 | 1.0, 1.4 |
| `forget` | 0.9 | 0.9 | |

The coordinator had at most 475 MB after any step. One `put` of 64 MiB from a shell took 0.4 s, so the driver probably limits the writes.
In the busy run most reports went unanswered for about 10 s, while the coordinator logged that it was short of processors. That, and the two slow returns, are not explained further.

The idle cost is 12,000 reports a second. An idle host took a hundredth of a core, 7 MB and 18 threads. One report for each host would cut the former, and was not built.

Three earlier tries did not finish. One had no arbiter, for which `wait-safe` rightly waited. Two were stopped at 14,000 threads: once as all hosts opened their disks together, and once
under a load of over 400, when 2,200 disks were taken to be down and a write timed out. The threads for disks come and go with the work, and have no bound for each disk.

Reading found that the table of datanodes was sorted again whenever one went down or came back, under a lock that commits need. It is now only counted again. We did not measure that by itself.
