# Why commits queued on 256 machines

## The problem

At `f6d2868` on 256 machines commit p99 was 0.8 to 1.8 s. Under the work of 500, ten thousand attempts waited to commit while the coordinator used a third of its cores.
We had blamed [the sequencer and patch commits](patch-commits.md), and made them 2.6 times as fast, and no gain showed there. No figure said where a commit waits.

## What the old logs said after all

**The guess was wrong, and two numbers that we already had show it.** While one name-replica was away, 379 batches were decided in 14 s, and about 2,250 tasks were done each second. That is 83 commits to a batch.
But a batch left at 32 whenever fewer than 16 were in flight. So the sequencer was waiting for places, and if all 16 were always taken a batch was in flight for 0.6 s.

**One namenode's machine was unwell.** Each second we had recorded the time of our process, of the tunnel, and of idleness. What they leave of the 8 cores:

| cores not accounted for | nn1 | nn2 | nn3 |
|---|---|---|---|
| the slow half of the two quiet nights at 256, which nn3 coordinated | 0.7 to 1.4 | 0.1 at most | **2.2 to 4.1** |
| the nights at 128, all of which nn2 coordinated | 0.4 to 1.3 | 0.9 to 1.3 | 0.5 to 1.9 |
| those 14 s, in which nn2 coordinated and nn3 was its only other member | away | 1.3 | **4.2 to 4.4** |
| the rest of that night, with nn3 coordinating | 0.4 at most | killed | **2.0 to 4.6** |

In the third row nn3's process used under one core. The rest was time spent waiting for its disk, or taken by the machine's host; **we did not record which**. Either way every commit waited for its vote.
So the nights at 128 and at 256 differed in their coordinator's machine as well as in size.

That does not explain everything. In the last half of the second quiet night, only patch tasks ran, and hardly more attempts were running than there were slots. Few waited to commit; it was their reads that were slow.

## The same queue on one machine

Since `9f1195f` [status and metrics say where commits wait](../docs/operating/monitoring.md#where-commits-wait). We ran two namenodes, with the follower's disk throttled by a control group and all else in memory. This kernel cannot delay packets,
so **a slow link was not tried**. A throwaway driver kept 10,000 callers committing records like the night's maps', and checked only that each commit succeeded.

At 60 MB/s the sequencer was busy for 10 to 13% of the time, the window was full for 79 to 84%, the follower owed a vote for 94 to 97%, and batches held 60 commits. That is the picture above. The coordinator's store was never braked.
Patch commits at the same 60 MB/s gave the opposite one: the sequencer 86% busy, the window full for 6%. Each of them is 4 KB.

## Three things that made a slow member worse

1. **A wide sort's maps committed 29 KB each.** A map's "won" record holds its run's index, with eight keys for each reduce, up to 1,536. So the bytes grew as maps times reduces, and a run of 1 MiB reached that limit.
   By our reckoning a fifth of the tasks then made over two thirds of the batches' bytes. Now a run of more than half a MiB has at most a sample for each 2 KiB, and keys and offsets are
   [written as differences](../crates/jobs/records/src/shuffle/partition/packed.rs). The price is that a reduce reads about 2 KiB of each such run in vain, where it read 0.7; that falls on all workers, and not on one coordinator.
2. **The places in flight went to small batches.** A member votes for all that shared an fsync, so places come free together. The first went to the batch that had filled meanwhile, and each of the others to 32 commits, however many waited.
   Now [each batch takes its share of the queue](../crates/meta/namenode/src/pipeline/batch_policy.rs). Also, a batch that fewer than 32 changes had filled waited until only one was in flight; we found that by reading.
3. **A vote that was 200 ms late had the whole window sent again**, though TCP had lost nothing. Now only the last batch is repeated, and a member that lacks earlier ones says so.

Alternately, on a machine that other work kept at a load of 25 to 65. The last row stands for the smaller index by giving the driver smaller records: 1 KB and 5.6 KB in place of 1.5 and 29.

| follower's disk at 60 MB/s | commits a second | p99, s | MB sent to it for each MB of batches |
|---|---|---|---|
| `9f1195f` | 4,381; 4,063; 4,148 | 2.8, 5.4, 2.9 | 1.3, 1.4, 1.4 |
| with 2 and 3 | 5,130; 4,901; 4,961 | 2.6, 2.6, 2.7 | 1.1, 1.1, 1.0 |
| with all three | **12,520; 10,234; 12,134** | 1.2, 1.5, 1.3 | 1.0, 1.0, not measured |

In the very last run the throttled namenode happened to be the coordinator. With its disk at 40 writes a second instead, 2 and 3 gave 2,367, 2,551 and 2,346 commits a second against 2,041, 2,286 and 1,737, and sent 1.1 MB for each where it had been 1.8 to 2.8.

A real sort of 750 to 1,050 maps and 200 to 300 reduces (`bench night --kinds sort --scale 8 --jobs 1`), with every output checked, put 34, 31 and 24 MB into batches before, and **8, 8 and 6** after. The machine was too busy to say whether its reduces became slower.

**We had expected most from the second, and it gave a fifth.** The disk was simply full, and a transaction of one request has one of only 2,048 places anyway. The bytes were the cure. All three are in `f240cea`.
A slow member still sets everyone's pace, as two-phase commit must, until it is evicted; and one of only two never is. The disk is given two to three times the batches' bytes, for the log and the store.

**We have not shown that `bench meta` is unharmed.** Its batches hold 30 changes before and after, so the new rule hardly acts there. But at a load of 70 to 240 the rates of either program varied fourfold, those of stats too.
In five pairs the new one made more creates in one, and more renames in two.

## Not built

These are reasoned, not measured.

- **More batches in flight.** Each is a layer that the sequencer's scans look through.
- **Compressing batches.** It costs the sequencer's thread, and saves nothing of the store's half of the writes.
- **Keeping the index out of the record.** It would end the growth as maps times reduces. But a successor must divide a sort exactly as its predecessor did, so it would need the routes stored instead.

## A takeover and the brake

A test now leaves two members the same backlog, elects one, and checks that the other is braked and the elected one is not. It fails if the exemption is removed.
Writing it showed that the last inherited batch still earned a pause, of up to 200 ms, ahead of the reign's first commit. It no longer does. The wall at 512 MiB holds in a takeover too.
