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
