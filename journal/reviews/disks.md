# Erasure coding, maintenance and many disks

An independent test of 63d28d10, by following the runbooks. It ran 19 probes, once or twice each, on local clusters of 3 to 24 datanodes on tmpfs. All but one had blocks of 1 MiB.
None gave a wrong byte, and in none did the cluster delete a piece that a block needed.

## Found, and mended

1. [A change of rack left fragments crowded for good](../bugs/rack-change-leaves-fragments-crowded.md).
2. [Maintenance ignored open transactions](../bugs/maintenance-strands-open-transactions.md).
3. [A drained machine could still have copies](../bugs/drained-machine-still-has-copies.md).
4. **A drain waited until a maintenance elsewhere had ended**, and said that its block had nowhere to go. The copier counted the absent copy, and the trimmer did not. Now neither does while a holder is being emptied.
   To count it in both would have saved a copy, but would have given up one that exists for one that may never return.
5. `maintenance end --host` said that a machine had left a maintenance, while its rack's went on. It is refused now.
6. For a disk in the wrong machine, the log advised only `node gather`, which retires the other machine's node.
7. The fault check found that one block with two copies in a rack, as after its writer had used a spare, forbade that rack's maintenance for good. It now gets another copy first.

## Held

- Two minutes of wiped racks after `wait-safe`, older disks, drained racks, `forget`, maintenances that ran out, and failovers, beside 427 random steps of a user: clones, overwrites, snapshots, removals and `set-coding` on and off.
- A rack in maintenance through a failover and the loss of two more racks. Six of sixteen disks unmounted. Levelling during a conversion.
- Blocks of 64 MiB on twelve machines of two disks, through the loss of a rack and two machines, and after the repair of another rack.
- Namenodes restored to before a conversion, with four datanodes down too; to before a decoding; and to before three drains. The newer folders put back after a restore.
- Every chunk of twelve files of awkward sizes, without four datanodes. Rot in eight fragments of a block, and in four beside three dead datanodes.
- Disks swapped between folders and machines, and an older copy of a disk beside the newer. A summary that was stale, cut, flipped or zeroed, and zeroed tables beneath one.
- A 0.3.0 client that read, cloned and overwrote coded files, degraded too. Readers that stood still through a conversion, a decoding and a removal. Three returns to 0.3.0 before finalizing.
- A decoded range has zeros in place of overwritten and cut bytes, from every holder. That is now a test in `hostile/forgery.rs`.

## Leads

- With 14 datanodes left, a decoding cannot end, since no datanode holds both a copy and a fragment. The data is safe, but `wait-safe` waits and `status` does not say why. [Since mended](../erasure-coding.md#decoding-with-few-datanodes).
- A commit that ran out of time for want of a block's datanodes said "no namenode is the coordinator".
- `set-coding` and `set-copies` reach the blocks by deferred work. Just after `set-coding`, `status` showed none awaiting. By the code, `wait-safe` does not wait for that work.
- `wait-safe` counts on datanodes that are in maintenance and still up.

The last three have since been mended.

## Not tried

Real disks and mounts, power cuts, partitions, full disks, and jobs and mounts on coded files.
