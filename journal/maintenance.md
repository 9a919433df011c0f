# Maintenance, and the budgets of background work

## The problem

A machine that was down for 30 s was written off. Rebooting a full one began to copy 180 TB, and on its return it reread every copy that had not been replaced yet.
`repair_grace` could be raised, but only for the whole cluster, and with restarts of the namenodes.

## The design

A datanode in maintenance is not written off, takes no copies, and is not counted on when another copy is given up. The rest follows from code that was there.
Its copies stay in the rows, so no block is short, nothing is repaired, and on its return an inventory only compares lists. That still finds an old or empty disk.

| choice | why |
|---|---|
| First make the copies that are missing, as HDFS does. | We began by refusing, so that the command would cost only a walk. But jobs save their maps' output in two copies, and the fault check's four requests under load were all refused. It still refuses when another holder is away, since that may soon be back. |
| Walk the datanodes' copies. | Counters cannot say which blocks share two absent machines. At 80,000 rows a second, a machine with 3.6 million copies takes 45 s, and a rack of 31 takes 23 minutes. Those are calculated. |
| Stop placing there *before* the walk. | Or the walk could miss blocks. An upload that has its ticket can still commit later, so a slow pass goes round the absent copies, and repairs any block without its margin. |
| Store the deadline by the wall clock, with the length. | A new coordinator takes the lesser of the two, and then uses its monotonic clock. A clock that is behind can therefore only begin it anew. |
| Repair a disk that dies elsewhere as usual. | Its blocks may still have two copies, but nobody has promised that the third will return. |

That withdrew one assertion of `it_is_refused_if_a_block_would_be_left_on_one_machine`. Its block is now among `blocks_that_would_be_left_on_one_machine_are_copied_first`.

**We kept the rereading after a write-off.** Such a datanode was away for no known reason, and good copies may be given up for those that it brings back. It reads only the ones that are kept.

## What the simulator found

It asks for maintenances among its other faults, checks each grant against the disks, and then cuts those machines' power. It catches a margin of one copy at seed 3.

One seed of the first 1,500 failed. A machine was written off while its request was being checked, so its copies left the rows, and the walk found nothing to object to. The walk now goes on through the blocks that are short.

## Budgets

- **Rebalancing** sheds 8 MiB a second from each disk that is over 10% above the mean, which is 4% of a hard disk. It rests during repairs and maintenance, and while any datanode is unaccounted for.
- **`fsck`** rests for three times as long as each read took, but only if somebody else used that disk meanwhile. A fixed rate would have needed a setting for each kind of disk, and would have slowed an idle cluster for nothing.
  We did not measure what it then costs a night. Its walk over the rows rests for as long as each page took.
- **Scrubbing** saves its place each minute. It used to begin at a random copy, which covered the disk only on average and gave no age to alert on.

## What still goes through many copies

`forget` read every block's row. It now reads three indexes: the copies on datanodes that are in doubt, the corrupt ones, and the blocks with fewer than two. These remain:

| walk | when | bound |
|---|---|---|
| scrubbing, and the comparison of a disk with the rows | always, since that is their purpose | 8 MiB a second; 1,024 rows in 30 s for each disk |
| the copies of datanodes that are down or in maintenance | while they are | 10,000 rows a second for each of two passes |
| every block's spread | after a change of racks, or a failover while some block is in one rack | 160,000 rows a second |
| a datanode's index in memory, to write its summary or to answer a probe | after 64 segments have changed, at most every 2 minutes; once for each `wait-safe` or `forget` | none; it reads the tables only of segments that have changed |

Repair walks only the lost datanode's copies. Each small one still costs its source a seek.

## A refused request cost repair

Two tests failed now and then under load, since copies had moved. While a second maintenance was only being asked for, the first one's repair counted both places as away, and copied the blocks that they shared.
It now counts only what has been granted. Our first mend changed the caller, and missed that the function it called made the same test again. `a_second_that_is_only_being_asked_for_costs_no_repair` fails without the second.

## Two grants that should have been refused

The simulator's seed 340, on a draft of [changing-namenodes](changing-namenodes.md), granted a rack's maintenance that left blocks on one machine. The checker was right.
Two requests named that rack. The second was refused, which removed the application that both shared. The first one's walk had been held up by a slow disk, and now counted the rack's own datanodes as holders.
An application now has a number, and is granted only if it has stood throughout. `a_request_that_lapses_while_it_is_checked_is_not_granted` tests that.

Our first guess was wrong, but was a bug too. The walk reads decided rows, and a batch that was under way could give up a copy on which it counted. It now waits for all earlier batches.
That alone moved the seed's schedule, so only a trace of the old program showed the cause. `it_does_not_count_on_a_copy_that_an_undecided_batch_gives_up` fails without the wait.
