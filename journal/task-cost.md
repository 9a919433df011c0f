# What a task costs the coordinator

## The problem

For 500 machines to do the night at three quarters of the pace of 8, one coordinator of 8 cores must take 9,000 tasks a second. With its sequencer half busy
that is 55 µs of the sequencer for each task. A sixth of the tasks patch a shared file in 32 places, and another sixth write four small files. Those two kinds were most of the cost.

`pactfs bench night --json` now reports the cost: `sequencer_us_per_task`, `coordinator_us_per_task`, `scheduler_us_per_task` and `batch_bytes_per_task`.
The first is time on the clock, so a machine with no idle core inflates it; we saw three times its processor time. All of them include the analysts, who cost the same each second at any scale.
`cargo run --release -p pactfs-namespace --example commit_cost` times a patch commit alone, on one thread.

## What we changed

The figures are processor microseconds for each patch task, from one profile of the coordinator before and two after. Other work kept the machine at a load of about 30 for the first, and about 100 for the others.

| where | before | after | what changed |
|---|---|---|---|
| running its steps | 838 | 265 | A transaction [remembers the folders of its last path](../crates/meta/namespace/src/transaction/trail.rs). Each of a patch's 96 operations had walked from the root. And the coordinator no longer scans for the extents of a side read: the member has found all its bytes, and validation needs only that |
| the sequencer: its commit | 330 | 213 | Keys and values are [held inline](../crates/base/types/src/small_bytes.rs), from the sequencer through the batch to the store. A cut extent's row is overwritten, where it had been removed and added. Receipts are verified when they arrive. Extents no longer fill the filter of recent writes |
| the sequencer: forgetting its superseded extents | 102 | 23 | A page of [garbage](../crates/meta/namespace/src/sequencer/garbage.rs) is added up on another thread, and changes each block once. One comparison of positions has replaced a lookup for each version, as the guard against forgetting twice |
| finding those extents | 221 | 121 to 193 | Pruning waits up to 2 s for young pins, so it looks at a version once and not again as each pin goes. The gain is within the noise of these profiles |

- **The flush** was the slowest stage once the sequencer was quicker. It spent a sixth of its time sorting edits that were nearly in order. With that gone, and edits inline,
  `commit_cost` gave 207 and 203 µs a patch against 283 and 276, alternately.
- **Fewer calls.** Reads and writes that were reported done now wait for up to 96 of their kind, and travel with the commit. By our count that saves a patch task three of its eight calls to the coordinator.
- **Compaction yields** while the sequencer is busy for over a tenth of the time, but for one round a minute. Pruning and taking trees apart needed no such rule. Each has one page
  in the pipeline at a time, so it slows as the queue grows.

## The result

On one machine at a load of 120 to 180, alternately, with nights of 2,048 tasks of one kind. Such a load makes the sequencer's figures vary twofold, and the analysts add about four requests to each task.

| µs for each task | `4ea1618` | shortly before `35dca4e` |
|---|---|---|
| patch: the coordinator's processor time | 3,171; 3,390; 2,957 | 2,481; 2,198; 2,471 |
| patch: the sequencer, by the clock | 490; 911; 677 | 379; 567; 572 |
| scatter: the coordinator's processor time | 2,056; 1,831; 2,153 | 1,733; 1,528; 1,655 |
| scatter: the sequencer, by the clock | 176; 184; 242 | 151; 263; 218 |

The batches' bytes did not fall: about 6.7 KB for a patch, and 1.5 KB for a scatter.

On 128 separate machines at `a2f79f6` a task cost the sequencer 84 µs and the coordinator 0.85 ms, at about 2,000 tasks a second. That includes the gain from maps that commit nothing.
**If those costs held at 9,000 a second, the sequencer would be three quarters busy and the coordinator's 8 cores nearly full**, which misses the aim. Part of both is for each batch or each second, and should shrink for each task as the rate grows.

## Side reads stay

We had meant to remove [side reads](side-reads.md), which gained little at 128 machines. But 500 machines make 524,000 short reads in about 11 s, which is more than all the coordinator's other calls together.
In a build without them a patch task cost the coordinator 3.4 and 3.2 ms, against 2.0 and 2.4, alternately on a busy machine. At that size the difference is 1.6 of its 8 cores.
They had not spared its processor before, because it located each range a second time.

## What we did not build, or keep

- **Validating in parallel.** We had expected to need it. Validation is an eighth of a patch's time in the sequencer, and the rest is writing rows.
- **Handing a task its block map** (reasoned). A patched file has up to 300,000 extents, of which a task wants 32. For a map's input it would save one call, but tickets last 10 s and only a namenode can sign them, so a task that had waited would ask anyway.
- **Predicting, in the client, operations in a folder that the transaction made** (reasoned). It would save a scatter task 8 of its 12 calls, but needs a second model of the namespace. A job's `outputs` already store a task's files in few calls.
- **Huge pages for the namenode.** In three pairs of runs, side by side, it used 2 to 11% more processor time, and 140 to 220 MiB more memory.
- **Making a worker's sessions renew at the same instant**, so that the calls share a packet. The count of packets did not fall. We think that each call is written out before the next is made.

## What is left

A worker has a session for each user whose jobs it runs. Each renews every 2 s, through the sequencer, and asks after its open transactions every second. With 40 users on 500 machines
that could be 10,000 renewals and 6,000 questions a second (reasoned), which the night's 8 users do not show. One call for all of a worker's sessions would cure it.

## How it is checked

We planted four mistakes in the rules that cut the remembered path. The random tests against a model caught two. They missed a change of a folder's mode, and of the root's, so those have a test now.

The simulator also found a bug that was not of this work, at seed 7101104: a coordinator whose wall clock jumped forward deleted users' named snapshots as a week old. Expiry had just been added, and it shows only when a jump,
an ordinary user's snapshot and a run of over a minute meet. A snapshot now goes only if [a calendar of served time](../crates/meta/namenode/src/upkeep/snapshot_expiry.rs) agrees.
