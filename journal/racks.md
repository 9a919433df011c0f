# Racks: where a machine is, and keeping blocks in two

## A machine has one rack

**The problem.** The rack was each datanode's claim, and a rule picked between the claims of one machine. Three fixes in a row changed that rule, and each left a case in which
`wait-safe` passed with blocks in one rack ([the last](bugs/machine-that-names-two-racks.md)). No rule can know which claim is true.

| option | why, or why not |
|---|---|
| Refuse `wait-safe` while claims differ, and keep the rule | Copies go on being placed by a guess, and a restart with a mistyped rack still moves a machine unnoticed. |
| A new table, with a row for each host | It may be stored only after `finalize`. Until then the record would be derived from the claims at each failover, which is the old guess, and `set-rack` could not last. |
| **The datanodes' own rows hold the machine's rack, and claims stay in memory** | Chosen. The bytes are format 1's, so it works alike before and after `finalize`, and 0.1.0 can take over again. One function writes the rack, into all rows of a host in one batch. The record goes with the machine's last datanode. |

Every report repeats the claim, so a new coordinator knows of a dispute within a heartbeat, and `wait-safe` waits for every report anyway.
A datanode without `--rack` claims nothing, and a machine without a rack takes the first that is named. So the deployment guide's "start it, then add the flag" still works.

Rows from 0.1.0 may disagree. That upgrade restarts every datanode, and the first of a machine to return makes its rows alike. If it is the mistaken one, the others dispute it, and the operator is told.

**What it gives up.** A dispute ends when its datanode is written off. If that was the only one that was right, the wrong rack stays.

## Keeping blocks in two racks when the old ones are full

**The problem.** A commit settles for the datanodes that take copies. So after a rack was added to a full cluster, that rack got all three copies of every new block, and
`status`, `fsck` and `wait-safe` passed. With the rack stopped, 20 of 20 new files could not be read.

| option | why, or why not |
|---|---|
| Refuse writes that cannot reach two racks | It stops a night's jobs, with free disks at hand, over a risk that can be mended in minutes. |
| Tell the operator to run `rebalance` | It moves far more than is needed, and only while somebody keeps it running. |
| **A reserve, a pass that frees it, and saying so** | Chosen. |

- **The reserve** is the last tenth of a disk. Placement used to seek a third rack for a third copy, which spent two copies of scarce room for each block where one will do.
- **The pass** (`room.rs`) starts when the datanodes with more than their reserve free are all in one rack. It frees one and a half reserves on each of the others, with the rebalance's own moves.
  Only datanodes with two reserves free take those copies, so none is passed back.
- **`status`** goes by which datanodes take copies, and then by the spread pass, so it reads no row.

**What it gives up.** No move leaves a block in fewer racks. So three full racks can free a third of their space, which is enough to double the data, and not the two thirds that would
leave old blocks in two racks. Going further would need a second rule for which copy is surplus.
