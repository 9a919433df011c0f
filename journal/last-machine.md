# Writing while one machine is left

## The problem

`verify/faults/run --scripts --disks --block-size 256KiB --minutes 10 --seed 16102` broke five promises on `79311b0b`: `durable` 23 times, `serializable`, `fresh`, `stale` and `progress`.
Its record was lost before it was traced. From the report we first suspected lost updates in the new packed rows, since reads of sheets lacked acknowledged changes.

That was wrong. Only sheets were named, and never lists. A sheet's versions are known from its log, and if no audit can read the log to its end, later reads match an earlier version.
So the audits had failed, and that means lost blocks. The fault before the first breach was "lose the only datanode left".

A commit wanted two copies "as far apart as the live cluster allows". With `--disks` every other machine has two disks. If such a machine was the last, commits went on with both copies on it,
and the fault then wiped it. The written promise, of one disk, held. But a cluster of 16 machines had acknowledged data that one machine's loss destroyed.

With `--only "lose the only datanode left"`, on `315db454`, the fifth episode was the first to leave such a machine. `fsck` then found 81 blocks missing, and the report had the same breaches in the same words.

## The options

| option | why not, or why |
|---|---|
| Have the fault wipe only one disk. | It would pass, and the loss would stay. Whatever takes 15 machines is likely to take the 16th. |
| Always want two machines, if the cluster has two. | A cluster of two would stop writing at each reboot. |
| Want two machines if the cluster has three, even when the others are only full. | A full cluster that gains one machine could not write until room had been made. That case is spread in the background, and `wait-safe` and `status` tell of it. |
| **With three machines or more, wait while only one is in service.** | It is what machines of one disk have always done. One machine's loss never stops writes. |

The coordinator's rule alone lost nothing on the same seed, but broke `progress`. Clients had a rule of their own, and let go of their bytes on two receipts from the last machine.
Three scripts then waited out their 15 minutes for disks that were gone, and `forget` waited for them.

Giving clients the coordinator's rule, over their copy of the list of datanodes, passed that episode and failed the eleventh. That copy can be 250 ms old, and after three tickets any two receipts would do.
So clients no longer judge: one machine is enough only if the ticket names no other. The coordinator gives no such ticket while writes must wait.

With that, the same command held through 15 episodes in 3 minutes, five of which left a machine of two disks.

Compaction already refused to narrow a block, so only new writes were exposed.

One scenario test made a narrow block by stopping two machines of three. It now fills them instead, and asserts the same.

## What is left

Blocks are still committed in one rack if the other racks are away. They were also committed on one machine if the others were full or in maintenance. [That lost data too](bugs/maintenance-lets-commits-land-on-one-machine.md), so the third option above is now the rule.
