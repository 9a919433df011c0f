# Why throughput sagged past overload

## The problem

At 16 times the callers that fill a cluster, `pactfs bench overload` kept about 60% of its rate. The callers share the machine with the nodes, so we did not know whose fault that was.
We sampled each process's processor time during each step, on an otherwise idle machine of 32 cores.

## Creates: ours

At 65,536 callers the rate fell from 108,000 to 45,000 with **22 cores idle**, and the coordinator used *less* than before, 3.3 cores against 6.4. So it was not the callers, but something serial.

Every request ran its steps at once and then queued for the sequencer. A second later its snapshot was so old that the filter of recent writes could rule nothing out, so validation looked up every
row that it had read, on the one thread. The longer the queue, the slower it moved. (That is from the code. The profile agrees, with B-tree searches and reads of the store near its top; but first,
at 22%, came the kernel clearing fresh pages, as 65,536 open transactions would need.)

Now a transaction of one request waits for one of 2,048 places (since replaced by [admission](admission.md)) *before* it takes its snapshot. Those who wait hold no snapshot and no rows, and count towards the backlog at which
the coordinator refuses more. Transactions of several requests, renewals and the keeper's changes take no place, so they no longer queue behind such a flood.

One run each, on two machines of one kind:

| callers | 1,024 | 4,096 | 16,384 | 65,536 | 4,096 again | at 65,536: p99 | the coordinator's cores | its peak memory |
|---|---|---|---|---|---|---|---|---|
| before | 115,669 | 108,181 | 91,471 | 44,799 | 112,999 | 1.51 s | 3.3 | 1,940 MiB |
| with places | 110,360 | 109,521 | 88,537 | 68,648 | 108,617 | 0.79 s | 6.8 | 1,693 MiB |

The rate is no better than in [earlier runs without places](runs/performance.md#past-overload), whose p99 was 1.1 s, and we did not time the two alternately. So **the gain in rate is not established**, and it still sags.
In the median half second of that step the traffic was 90% of that at 4,096, so much of the remaining loss may be the step's start, when 2,048 clients connect and both sides take fresh memory. A longer `--step-time` would tell.

## Blocks: not the callers, partly ours, and not mended

With 4,096 callers who each replace a file of 1 MiB, two runs on the disk fell from 764 and 679 a second to 265 and 224, with 17 and 18 cores idle. The datanodes' writes in the second, in MiB a second for each 2 s:

    1450 1000 1446 1104 436 538 383 327 363 175 138 497 1884 3855

Their queues were full all the while. That step is the first to keep more than 11 GB, which is where [these disks drop to about 320 MB/s](../docs/benchmarks.md#the-machines); the earlier ones overwrite at most 3 GiB.
That fits, but we ran no control beside it, and other machines of that kind took 32 GB at full speed on the same day. So **the disk is suspected, not shown**.

Two losses are ours. The callers have 12 GiB of copies on the way and the queues hold 8, so the rest is refused after it has been sent: 38 GiB crossed the network for 24 written. And about 17 GiB would have done for the
confirmed blocks (estimated from the rate), so some 30% of the writing was extra: presumably spare copies, and repairs of copies that were only late. In the earlier steps the network carried just what was written.

On tmpfs the rate fell too, from 2,169 to 1,169, and there the cores were full. The datanodes took 25 of them, against 16, mostly in the kernel copying into and clearing fresh pages.

The cure that we would try is for a datanode to grant room before a part is sent, so that nothing is refused after crossing the network and queues can be short. It changes the protocol of uploads, and **has not been built**. [A window at the client](admission.md#blocks-a-window-at-the-client) was built instead.
