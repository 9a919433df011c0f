# Does the client send every copy, or do datanodes pass them along?

## The problem

A block needs three copies. If the client sends each, its own link carries three times what it writes. If datanodes pass the
block along a chain, as in HDFS, it carries a third of that; but the second and third copies come a hop and two later, and each
depends on the links before it. On one machine links cost nothing, so this was decided on separate machines.

## The chain that we built

Commit `336db41` has both, and `PACTFS_COPIES=chain` in a writer's environment picks the chain.

- The client sends each 1 MiB part to the first datanode, with the addresses of the others. A datanode checks the part's sums,
  and passes it on while it goes to its own disk.
- **Tickets** did not change. A datanode takes a part from another that the ticket names, as if from the ticket's bearer.
- **Receipts do not come back along the chain.** The client waits at each datanode for that one's. Otherwise the last link would
  set the pace of every commit, where now two receipts are enough.
- **A dead or slow link.** If the datanode before it fails or stalls, or has had the block for half a second and for as long as it
  took to get it, the client sends to the next one itself, and the rest of the chain starts again from there.

It took about 200 lines. The simulator ran 3,000 seeds with the chain on in seven of ten, and none failed.

## Measured

Sixteen virtual machines of 2 cores each had a datanode and a worker with 4 slots, in four racks. Three namenodes had 4 cores each, two
machines had an arbiter and a scheduler, and one of 8 cores drove the benchmarks. Their traffic went through tunnels, which add a millisecond
to a round trip and use the machines' own cores. The two sides ran alternately, each time on empty disks, on seeds 301 to 303. Every output was right.

| | client sends | chain |
|---|---|---|
| **troubled night** (`--spread`), s | **8.54, 8.88, 9.27** | 8.92, 9.21, 9.60 |
| its longest write stall, s | 0.61, 0.60, 0.64 | 0.61, 0.61, 0.60 |
| its small jobs' p99, s | 0.33, 0.27, 0.45 | 0.32, 0.32, 1.22 |
| one machine writes 1 GiB (`bench stream --scale 0.5`), MB/s | 239, 321, 342 | **718, 723, 882** |
| its random writes a second | 11,263; 10,053; 11,167 | 10,591; 9,575; 10,803 |
| all 16 write 256 MiB at once, MB/s of the slowest and fastest | 26-30, **55-76, 57-71** | 42-59, 36-53, 37-66 |
| their random writes a second, the slowest's | 1,255; 1,152; 1,243 | 1,107; 994; 1,097 |

The 26-30 MB/s were the first bytes that those machines ever wrote, which may be why; we did not find out.

With one storage machine's link held to 200 Mbit/s, one run each on seed 304:

| | client sends | chain |
|---|---|---|
| troubled night, s | 11.4 | 11.2 |
| its longest write stall, s | 0.62 | 0.77 |
| one machine writes, MB/s | 297 | 418 |
| its random writes a second | 11,711 | 8,173 |

## The choice

**The client sends every copy.** It finished the troubled night 4% sooner on each of the three seeds. That is less than the seeds differ
among themselves, so the fair reading is that the chain gains the night nothing. When every machine writes, each link carries as much either way,
and the chain only adds hops and calls. It also makes datanodes dial addresses that a user gave them.

**The price is real: a lone writer, such as a sequencer loading a run, gets less than half of what the chain gave it**, because its one
link carries all three copies. If that comes to matter more than the simpler write path, the chain is in that commit, and would be best
used only for the large blocks of a writer that has no datanode beside it. That mixture was not measured.

[A later entry](faster-writes.md#a-lone-writers-link) builds that mixture, with datanodes that take parts from one another in place of a chain.
