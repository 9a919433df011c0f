# Making the checks as strict as the documents

A reading of 0.4.0 listed checks that allowed more than is promised, and six failures with no known cause. This is what became of each. The runs were of a debug build on a shared machine, at loads of up to about 100.
An independent reading found those in `verify/` at least as strict as before. The other tests have had none.

## The checks

| what was allowed | now | evidence |
|---|---|---|
| A stall of 15 s under one fault | 2 s. A hung read gets 4 s, since it is only noticed after 2. That is still more than the documents say. | The longest in six runs was 0.40 s. None had a hung read as its only fault. |
| Any stall in an interlude | The same 2 s if only a client or a worker is struck, and otherwise 30 s. | Six such scenes had at most 0.39 s. No interlude with a lull was run. |
| An error on a mount, or of a stream, after 15 s | Only after the timeout of 30 s, less one. | Six runs held, none with `--streams`. |
| Any exit while a disk is damaged | Only exit code 1. | Two stops for disk errors had it. 2.5 minutes of corrupt bytes stopped nothing. |
| `unavailable` at any time | Only after that request has waited out its timeout. `expired`, `unknown` and the commit of a `run` are still only counted. | No run broke it. |
| Conflicts of appends | They break `apart`. | It found [a bug](../bugs/first-appends-conflict.md), which it passes over by name. |
| The rig truncated scripts' texts | It submits 16 MiB more, and the scheduler's own checkpoint must free them. The hourly checkpoint is not reached. | Seed 15402 with `--harsh --racks --scripts` held `reclaim`. |
| The mount's model dropped a read's answer, and allowed `ESTALE` to any outdated reader | The answer is judged. The reader must share the appender's version, and the other mount must have changed the file. | It found [a bug](../bugs/append-after-overwrite-fails-readers.md), which it passes over by name. |
| The schema ignored `serde(remote = "Self")` | Only the known wrapper is ignored, and formats from 5 on record its code and each stand-in. | Unit tests. That code is as in 0.5.0. |
| The other user could ask again for ever, behind a queue of long commits | She may not be turned away, and at most 100 go first, where 900 could. | It passed three times, and fails on that count without the mend. |
| The mutant `batch_nonces_forgotten` was dropped | It is back. Each story of `--batch` ends by repeating a submission across a checkpoint and a restart. | All 60 seeds find it. The [other missed mutants](../simulator.md#planted-mistakes) were not tried. |
| Torn reads on the writer's mount are only counted | That judge is unchanged, since it demands more than a disk gives. `mount/torn_reads.rs` judges each byte of such reads. | It passed three times. It has not been seen to fail. |
| A slow worker was made slower | Unchanged, after a second reading. The scene is meant to stop it for nine tenths of the time, and the old rig left it near the threshold of three times. | Its tasks took 5.5 times as long, and it was named. One just over the threshold is not checked. |
| Old seeds tell other stories | A test pins the fault check's plain decks, which are as in `e9bd3a6`. A simulator's seed cannot be kept across changes, so running an old one again shows nothing of its bug. | |
| A reproduction passed because `wait-safe` timed out | It is back as `verify/faults/returning-copies`, where that is no pass, and every file is read. | Twice it took the disk and lost nothing. **But it also passed, once, with `may_have_unread` switched off**, so only the block manager's test shows that mend. |

## The unexplained failures

| failure | trial |
|---|---|
| `EBUSY` 30 s after a lease's holder was killed | Repeated: [an open bug](../bugs/failovers-prolong-a-dead-mounts-lease.md). |
| No scheduler after `cluster start` | Repeated, and [fixed](../bugs/cluster-start-skips-a-dying-node.md). |
| `prune --keep 1` left 390 MB for 8 MB | 96 files of 80 KiB lay between 96 of 4 MiB, which were then removed. It left 392 MiB, and 8 after `create --afresh`. So whole packs are enough to explain it. |
| `every_increment_counts_once_while_the_coordinator_is_paused` took a minute | 15 runs took 1.5 to 3.0 s. Still unexplained. |
| A worker died of `SIGKILL` on seed 7101 | Nothing died in 2.5 minutes of that seed with `--racks`, where the first run had 30. Still unexplained. |
| `EIO` after 20 s on seed 12502 | Not tried. That mount has been replaced. The fault check would now fail on such an error. |
