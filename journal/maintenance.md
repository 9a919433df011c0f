# Maintenance, and the budgets of background work

## The problem

A machine that was down for 30 s was written off. Rebooting a full one began to copy 180 TB, and on its return it reread every copy that had not been replaced yet.
`repair_grace` could be raised, but only for the whole cluster, and with restarts of the namenodes.

## The design

A datanode in maintenance is not written off, takes no copies, and is not counted on when another copy is given up. The rest follows from code that was there.
Its copies stay in the rows, so no block is short, nothing is repaired, and on its return an inventory only compares lists. That still finds an old or empty disk.

| choice | why |
|---|---|
| Refuse, rather than first make more copies as HDFS does. | The command's cost is then a walk, and never hours of copying. The price is that one file with two copies prevents it. |
| Walk the datanodes' copies. | Counters cannot say which blocks share two absent machines. At 80,000 rows a second, a machine with 3.6 million copies takes 45 s, and a rack of 31 takes 23 minutes. Those are calculated. |
| Stop placing there *before* the walk. | Or the walk could miss blocks. An upload that has its ticket can still commit later, so a slow pass goes round the absent copies, and repairs any block without its margin. |
| Store the deadline by the wall clock, with the length. | A new coordinator takes the lesser of the two, and then uses its monotonic clock. A clock that is behind can therefore only begin it anew. |
| Repair a disk that dies elsewhere as usual. | Its blocks may still have two copies, but nobody has promised that the third will return. |

**We kept the rereading after a write-off.** Such a datanode was away for no known reason, and good copies may be given up for those that it brings back. It reads only the ones that are kept.

## What the simulator found

It asks for maintenances among its other faults, checks each grant against the disks, and then cuts those machines' power. It catches a margin of one copy at seed 3.

One seed of the first 1,500 failed. A machine was written off while its request was being checked, so its copies left the rows, and the walk found nothing to object to. The walk now goes on through the blocks that are short.

## Budgets

- **Rebalancing** sheds 8 MiB a second from each disk that is over 10% above the mean, which is 4% of a hard disk. It rests during repairs and maintenance, and while any datanode is unaccounted for.
- **`fsck`** rests for three times as long as each read took, but only if somebody else used that disk meanwhile. A fixed rate would have needed a setting for each kind of disk, and would have slowed an idle cluster for nothing.
  We did not measure what it then costs a night. Its walk over the rows is not throttled, and takes one of the coordinator's threads.
- **Scrubbing** saves its place each minute. It used to begin at a random copy, which covered the disk only on average and gave no age to alert on.

## A refused request cost repair

Two tests failed now and then under load, since copies had moved. While a second maintenance was only being asked for, the first one's repair counted both places as away, and copied the blocks that they shared.
It now counts only what has been granted. Our first mend changed the caller, and missed that the function it called made the same test again. `a_second_that_is_only_being_asked_for_costs_no_repair` fails without the second.
