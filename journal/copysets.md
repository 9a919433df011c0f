# Placing blocks within small groups

## The problem

A block's other copies went to datanodes drawn from the whole cluster. So on 500 machines each worker came to write to nearly every datanode, and any two datanodes shared blocks.
With 150 million blocks, almost any three that failed together in different racks would have taken some block's last copy (reasoned).

## The choice

The first copy goes where it did: to the writer's host, or else anywhere. The other copies and the spares stay in that host's *group*. A group is the hosts whose names' hashes begin with the same bits,
and the number of bits is the largest that leaves 24 hosts in a group on average. So 500 hosts make 16 groups, 128 make 4, and fewer than 48 make one, as before.

| option | why not |
|---|---|
| Fixed triples, as in the paper on copysets | They need spares too, a table that must be kept as hosts come and go, and repair has few sources |
| Dealing each rack's hosts out to the groups in turn | The groups are even, but one new host moves many others, and every move adds pairs that share blocks |
| Recording a group when a datanode first reports | Racks are started one after another, so the first groups would have few racks |
| A group for each writer | One driver's files would all lie on a few dozen machines, far from most maps |

Hashed groups are uneven, above all in each rack's share. So the rack rules come first, and a copy leaves its group if they demand it. A datanode that is fuller than the mean by 5% of its disk is not preferred for its group either.

## Repair

This is the price. A lost datanode's blocks have their other copies on some 30 datanodes, not on 499. Repair within that group would take 16 times as long as before, and with the whole cluster fetching, those 30 would be swamped.
So a repair draws from a group four times as wide. At 500 hosts about 125 datanodes fetch, each at most 64 MiB a second, so one lost machine of 18 TB takes about 36 minutes where it took 9.
A lost rack touches all groups, and keeps the whole cluster at work. Below 192 hosts repair may use every datanode, as before. All of this is reasoned; **no repair has been timed with groups**.

Each repair also adds pairs that share blocks, within the wider group. Nothing moves those copies back.

## Maps' input

A file's blocks now share a group, so a small job's input lies unevenly on the machines. On 128 machines the share of maps that ran beside their input fell by 5 to 15 points, in a program that had a new scheduler too.
A throwaway model of the night's placement and of picking tasks gave 86% without groups and 82% with them, at 128 hosts and at 500. We accept that, since at 500 a worker opens about 30 connections for writing in place of 265 (reasoned).

## Reads

Groups do not bound a reader, which goes wherever the blocks are. But of three copies it now prefers one on a datanode to which it has a connection.
On 128 machines each worker was still connected to about 100 datanodes, we think for patch tasks, which read at random.

## What we measured

| | before | after |
|---|---|---|
| datanodes of 500, in 16 racks, that 3,000 blocks of one worker name, spares included; in a test of placement alone | not counted | under 48, for each of 20 workers |
| sockets of the median worker after 264 patch tasks on 16 workers and 200 datanodes, all of one host and so of one group | 185 | 112 |
