# Relinking, members' maps, excerpts and standing connections

An independent review of [clones through compaction](../clones-through-compaction.md) and of [a patch task's wire](../a-patch-tasks-wire.md).

## Found and mended

1. [A clone was relinked to a block whose datanodes were down](../bugs/relinked-clone-trades-sound-blocks-for-absent-ones.md). Its test failed without the change.
2. `--standing-connections` was no bound. Each change in the list of datanodes chose other ones, and the earlier connections stayed. Its test failed without the change.
3. The bound on twins counted only pieces. By arithmetic, a cloned log with a block for each piece could take about 1 GB, not 120 MB. Blocks now count too. This has no test.
4. The page on formats still said that the writer's checksums always reach the reader.

## Relinking under random faults

| what | seeds | relinks | result |
|---|---|---|---|
| A script of patches, truncations, new clones, old readers, failovers and restarts of datanodes | 300 | 1,692 | all passed |
| The new `--clones`: the usual workload and faults, with files that are cut into tiny pieces and cloned | over 750, until a time limit | 4,758 | no wrong answer or loss; two timed out |
| The same, with a planted bug that ignores where an extent begins within its twin | 200 | | 55 failed |

Relinks were counted with a temporary log line. In the two seeds that timed out, upkeep had two rows a batch, and batches were still flowing after 30 s. Both passed when given longer. That mode now has at least 32 rows a batch.

## What held, by reading

| question | answer |
|---|---|
| Can relinking undo a write, a truncation or a fold? | No. It makes the same comparison in the sequencer as a rewrite does, keeps the versions, and gives the base a new id. |
| Can a twin be stale after a failover? | No. Twins belong to one reign, and are noted only once their block is committed. |
| Does a member's map give more than the coordinator's? | No. It follows a side read that passed the checks of session, warrant and rights. ACLs are in the inode's row, so pruning cannot take one away alone. The tickets end when the one that was shown does. |
| Can a lagging member or a window give a wrong byte? | No. A member declines until it has applied the snapshot. A missing extent or window is only a miss, and a missing patch gives no map. |
| Can an excerpt show bytes that its ticket hides? | No. It is blanked by the same code as a whole chunk, and is never sent straight from a file. |
| Is the check of an excerpt weaker? | Slightly. The writer's sum covers the disk and the relays, and the datanode's covers the wire. Bytes that go bad in the datanode's memory between the two would pass, as they would in a reader's memory after its check. |
| Did `Gate` or `Collector` change behaviour? | No change was found. |
| Can one slow answer lift the admission limits for long? | No. It takes two in a row, and they are timed again every 100 ms under load. |

## Left as it is

- Standing connections are by disk, not by machine, and datanodes set no bound on workers' connections. So 1,000 workers hold 36,000 descriptors and about 1.1 GB at a machine with 36 disks, if the cluster has at most 1,024 disks.
  The default of 1,024 also ignores the worker's own limit on descriptors.
- While any file has patches, shared pieces are compacted only in every twelfth round or so.

## Not looked at

Nothing was run with real processes or at full size. The times of a failover and of admission were not measured again. No test relinks to a coded block, or to one with a corrupt copy.
