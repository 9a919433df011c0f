# Tickets at the datanode

All of this is reasoned, not measured. `crates/data/datanode/tests/datanode/tickets.rs` tries each refusal.

## The problem

A task that was paused for 30 seconds wakes up holding tickets. A deposed coordinator may still be issuing them. Clocks
disagree, and no promise may rest on one. Yet a datanode cannot ask the coordinator about each write: there are 500 of
them, and they must serve through a failover.

## What a ticket does not do

Tickets do not keep a stale write invisible. Two other things do: a block's id derives from its transaction and is never
reused, and only a commit of that transaction, with receipts, makes the block part of a file. A write that slips past
the datanode is therefore garbage. It is reported like any new copy, and the coordinator's verdict deletes it.

So tickets have two smaller jobs: to keep users from each other's blocks, and to bound the garbage. The first needs a
signature and a bearer. Only the second needs time, and it may be approximate.

## Whose time

| option | why not |
|---|---|
| wall clocks | a datanode whose clock is a minute fast refuses every write |
| the time of the last orders alone | a datanode that is cut off from the coordinator accepts old tickets for ever |
| the highest time ever seen, advanced locally | a local clock that runs fast drifts ahead for good, and in the end refuses everything |

Chosen: the last time that the coordinator vouched for, plus what the local monotonic clock has counted since. Orders set
it, backwards too. An authentic ticket moves it only forwards, which mends orders that were long on their way.

## Reigns

Each reign has its own clock, so a ticket is good only in the latest reign that the datanode has heard of. A ticket from
a later one is accepted and teaches that reign. The alternative, to wait for the new coordinator's first orders, would add
a report's round trip to every failover's stall, and stop a datanode that clients can reach and the coordinator cannot.
The price is that tickets in flight at a failover are refused as old, and their bearers ask for new ones.

A datanode that has just started refuses everything until its first orders. It keeps no reign or time on disk, where they
could roll back, so any ticket would look new to it.

## The rest

- **Revocation** only saves work, so it is kept in memory for twice a ticket's life, and a restart forgets it.
- **A Put needs a ticket that names this datanode.** Reading back or signing again does not, since a renewed ticket may
  name others than those that hold the copy.
- **A part may take longer to arrive than a ticket lives.** Its writer then sends fresh tickets after it, on another connection, and the part is let in if
  the newest of those would be. To go by when a part began to arrive would let a writer who dawdles outlast any revocation.
- **One filesystem.** Namenodes that start on empty disks have the same keys and reuse block ids, and to them every old
  copy is an orphan. A datanode writes down the first filesystem it hears of, three times over against rot, before it stores
  anything. It ignores the orders of any other, and serves nothing while they come.

## Known gap

Tickets are signed with a key that every datanode holds. Whoever takes over one datanode can so make tickets for all, and
read any block. They cannot sign another datanode's receipts, so they cannot get a block committed with one copy.
