# What crosses the wire for a patch task

## The problem

[On 500 nodes](full-size-patches-and-routes.md) a patch task took 629 ms and used 13 ms of CPU. Its 32 reads took about 17 ms each, where an idle round trip takes 3.
In the large night the coordinator also sent 23 MB/s, and a commit waited 228 ms.

## What we counted

These follow from the code and from that run's counters. None was measured on many machines.

| suspect | count | verdict |
|---|---|---|
| Handshakes | A worker runs about two patch tasks in a night. Their 64 reads go to about 55 datanodes, so nearly every read dials: three round trips and about 11 packets, where the read takes one and 3. The run saw 150 to 180 new connections on each machine. | The main cause |
| Whole chunks | A read of 1 to 7 KiB fetched the 32 KiB chunks around it. That is 1.2 GB of the 8.4 that a night sends, for 0.13 GB that are wanted. | Guilty |
| Queues at the hot file's datanodes | Each copy of a block serves about 43 reads in a night. | Our first guess, and wrong |
| Maps | In the large night 16,000 tasks each get a bitmap of about 24 KB from the coordinator, and each worker a layout for each file. | Most of the 23 MB/s |

## What was done

- **Standing connections.** A worker dials every datanode in advance, at 100 a second, and keeps the connection. Workers, datanodes and namenodes do the same with every namenode. That costs about 32 KiB
  at each end, and 7 keepalive segments a second on each of 500 nodes. A short read that does find itself dialing asks a second copy after 25 ms.
- **Excerpts.** For a read of up to 8 KiB the datanode checks the writer's sum of the chunk, and sends only the bytes asked for, with a sum of its own. So the writer's sum no longer
  reaches such a reader. Bytes that go bad in the datanode's memory between the two sums would pass, as they already could where a ticket hides part of a chunk.
- **Large maps come from members.** The coordinator gives a map only if it has up to 128 extents and a bitmap of up to 4 KiB. Otherwise a later side read brings it.
- **Windows.** A layout of over 2,048 extents comes a window at a time, each after 64 reads have missed it. Such files had no map, and so no cache.
- **A reduce asks for its write tickets** while it is still merging.

One job of patch tasks on 40 datanodes and 16 workers, on one busy machine with a round trip of 10 ms, alternately:

| | before | after |
|---|---|---|
| the median patch task, ms | 3,992, 976 | 706, 503 |
| its 32 reads, ms | not recorded | 492, 358, where the least possible is 320 |

The tool that delays packets has one thread, and drops them when the machine is busy. That may explain the first figure, and a third pair of runs did not end at all, with either program.
The changes were not timed one by one.

## What was not

| option | why not |
|---|---|
| Reading ahead, or several reads at once | The task asks for one range, and waits for it. Nothing can know the next. |
| A worker's shared cache of chunks | It has one. Two tasks of 32 random reads almost never meet. |
| Dialing when a job's order or a map arrives | The handshakes stay in the night, on machines whose time goes to the kernel. |
| Giving a worker tasks of one file | It saves layouts but few dials, and costs the scheduler its freedom. |
| Reads over UDP | They need their own encryption and congestion control. |
| Bitmaps as deltas | A tenth of the pages change between two tasks of a worker, so the delta is as large as the bitmap. |

## Admission took a slow network for overload

With a round trip of 40 ms, `bench night` showed that requests spent most of their time waiting for admission. A permit is held while the members are asked, so a slow network drove both limits to their least, 64 reads and 256 commits.
Reads were allowed four round trips, but that estimate began at zero and rose by 5 ms a second, which is longer than a night takes. Commits were allowed none. At full size an echo to the busy coordinator [took 19 ms](full-size.md).

Both targets now allow four round trips. Those are timed when a reign begins and whenever requests queue, and the shorter of the last two counts.
`bench overload meta --scale 0.03` on one busy machine, alternately, at its step of 1,984 callers:

| round trip | creates a second, before | after |
|---|---|---|
| 15 ms | 17,795, 36,905 | 30,527, 35,145 |
| 25 ms | 7,456, 10,120, 7,141 | 26,236, 22,890, 32,967 |

At 25 ms analysts' p99 was 112 to 116 ms before, and 104 to 131 after. Whether this was the large night's 228 ms is not known; `admission_wait_s` will tell.

## A failover

Datanodes and workers all dialed the new coordinator at once. At full size that is 1,000 handshakes on its three vital threads, before it can place a block or locate a read. Now they are connected already, and so are the namenodes.
On one machine with a round trip of 3 ms, from the close of the old coordinator's sockets to the new one's first answer took 78 ms before and 37 after, in one run each.

Members could answer an analyst without a view if they knew a row to be clean, as in CRAQ. But a member that has been left out of a view does not know that, so it needs a lease, and every failover would then wait for the lease to end.

## The commit

From a task's end, in a row: its blocks are stored and synced; the coordinator is called; the members sync the batch; a second namenode syncs the decision. On one busy machine with a round trip of 3 ms, storing took 11 ms,
the decision 30 and the last step 6. That step is what keeps a commit if the coordinator's disk is lost just then, so it stays.

A task of a quiet night makes about 1.2 calls to the coordinator: 0.34 steps, 0.15 for tickets, 0.49 commits, and 0.25 by the scheduler, which go by the number of jobs. Members get 0.85, nearly all to locate a map's input.
An order could carry those locations, but their tickets belong to the attempt's transaction. So both aims are missed.
