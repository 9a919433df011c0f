# Do the witnesses, racks and replaced outputs hold on the real programs?

An independent test of [witnesses](../witnesses.md), racks by machine, read-only disks, the closed top folder, streams and `replace = true`. It followed the runbooks on one machine, with each node a process.
It read the code and the manual first, and the design's own entry only afterwards.

## Finds

All four came after a rollback of the namenodes, and none from an ordinary fault. The witnesses guarded the blocks, but not what the older rows told their clients. Each is mended, and its test is in `cli/tests/program/rollbacks.rs`.

| what happened | cause | mend | test |
|---|---|---|---|
| **A job published 16 of its 24 parts, and `job run` exited 0.** | The runbook restarted schedulers after `accept-rollback --yes`. One that had run on remembered eight tasks whose commits were gone, and published within a second. | Publishing and sealing count the tasks' records, and the job fails if one is missing. The runbook stops schedulers first. | `a_job_is_not_published_without_…`, `a_job_is_not_sealed_without_…` |
| **A confirmed append was lost**, though every datanode ran throughout and no disk was harmed. | Older rows served until the first report, about 0.3 s. A client that had waited for a coordinator committed then, and putting the right disks back undid that. | A coordinator whose process has not been in service since it started commits nothing until each datanode has reported or is silent. | `older_rows_commit_nothing_before_…` |
| **`txn outcome` said `aborted` of a commit**, and `committed` once the disks were back. A client that ran it again would append twice. | The older rows had its session, which then expired. | That answer waits, for an earlier reign's transactions, as commits do. | `older_rows_call_no_commit_aborted_…` |
| **`user revoke` was confirmed on rows that were about to be put away.** | Changes to the registry are not commits, so nothing held them. | They wait too, and so does `upgrade finalize`. | the same |

Scripts showed each find before its mend, and none after. The tests themselves were not run without the mends.

Options that were not taken:

- A scheduler that misses a record could give up its term, and the job would then finish. But submitters can remove their own records, and so could depose it at will.
- Every new coordinator could wait for the datanodes. That would add up to a heartbeat to each failover, and 2 s if one is silent. As built, only a cold start pays.

## What is left

- **Cut commits can come back without their bytes.** They are of the last moment, which the datanodes may not have recorded. With 30 s between the restore and `recover-cut`, the file was back by name and `fsck` called it damaged.
  With a few seconds, three rounds of three came back whole. This is the gap that the runbook names, and it now says so at that step.
- A namenode that kept running while it was evicted is not cold. If the other two then restart on empty folders, it still serves until the first report. This is from reading. It was [reproduced and mended](../witnesses.md#when-a-coordinator-is-cold) later.
- The copies that a read-only datanode has been relieved of are still on its disk, but no longer count. When all their other copies were then destroyed, the file was lost. That is past the one disk that is promised.
- `wait-safe` returns while an open transaction's blocks are only on two read-only disks. Replacing those one at a time lost nothing. Stopping both failed the commit, with a message that blamed the namenodes. Such blocks are now copied, and waited for.
- `admin drain` and `set-rack` are not held during a rollback, so repeat them after putting newer folders back.
- One `pactfs cat` died of `SIGABRT` with no message, in `namenode_jobs::for_their_manifests`, on a busy machine. 21,000 more did not. [A cause](../bugs/command-aborts-as-it-exits.md) was found later.
- `every_increment_counts_once_while_the_coordinator_is_paused` once took over a minute, at a load of 90, and passed. Three more runs took 4 s each. That is unexplained too.

## What held

| trial | result |
|---|---|
| 70 faults in two runs, under 11,500 appends: kills, pauses, whole-cluster kills, and one namenode emptied or restored | No alarm, no failed write, nothing lost or doubled. |
| `cat` and `get` against `put` and `mv` in both runs, and writes at an offset in the second | 3,097 reads, each of one version. |
| A reader of 200 MiB across a rewrite and a restart; one stopped for 50 s; five kinds of change by its own transaction | The first read the old version whole, and the others failed. |
| A restore from before three datanodes of six were drained, with those gone, late, restarted or running | The older file was whole after accepting. |
| The right folders put back under a running job and an open mount | 24 tasks, each once. The open file kept its bytes. |
| A full second rack, a rack lost, `set-rack` both ways, a drain with nowhere to go, every datanode down | `wait-safe`, `status` and `fsck` were right. The file could be read without the rack or machine that was then stopped. |
| `replace = true` with absolute, relative, hard and indirect links into the old output, and a link, file or parent as the output | Each was refused, or kept the old bytes. |
| A user's `mkdir` in `/` and `/.pactfs` after `init` | Refused. |

Not tried: a real power cut, ext4 going read-only under a running datanode, a wiped datanode during a rollback, a rollback in format 1, and more than one machine.

## The changed tests

| test | verdict |
|---|---|
| `a_deposed_scheduler_does_not_shorten_a_paused_workers_lease` | **As strict for its purpose.** With the scheduler's look at its lease taken out, it fails on seed 1. It no longer counts a stand-in that is called off, which the promise allows. |
| `a_datanode_that_missed_the_newer_commits_does_not_speak_for_those_that_saw_them`, for `a_coordinator_on_older_rows_keeps_the_blocks_of_sessions_that_it_never_opened` | **Stricter.** It reads the same two files back, changes the coordinator, and is not tried again if one does not last. That garbage goes is now asserted after accepting. |
| `no_block_id_is_used_again_after_the_namenodes_are_restored`, and `overtaken` with the tests on it | **As strict.** They only add the acceptance. |
| `a_namenode_keeps_commits_that_a_view_of_older_backups_lacks` | **Stricter**, since it also demands the alarm. |
| The replica's tests of cut files | **Stricter**: they recover twice, and check four refusals. Like the test on real processes, they recover no commit that has blocks. |
| The reproduction `restored-namenodes-swap-in-anothers-bytes` | Rightly stops passing, since writes now wait after a restore. With `admin accept-rollback --yes` after the restore it passes, with every assertion unchanged. |
| The reproduction `printed-worker-command-gives-away-its-key` | Rightly exits 2, since its set-up has a user write in `/`. With `PACTFS_OPEN_TOP_FOLDER=true` it passes, and the task gets nothing. |
