# An independent test of batch scripts, queues and `why`

The tester wrote none of these. The probes ran on `a0651662` and `63d28d10`, on local clusters, nearly all with task accounts. The guide's commands were run as written, and printed what it says.

## Found

- [An atomic script committed half a file](../bugs/atomic-script-commits-half-a-file.md), and [one that ran `ls -l` could never commit](../bugs/atomic-script-conflicts-with-its-log.md).
- `why` [disclosed a private line](../bugs/why-discloses-replaced-input.md), and [named an overwritten job](../bugs/why-names-overwritten-job.md).
- [A script inherited a GPU's number](../bugs/script-inherits-a-gpu.md).
- A script that was submitted from `/tmp` completed, and its results were removed some 10 s later, with its account's other files. That is mended.
- Within a script, `sbatch` waited 30 s for a scheduler, where the reference says a minute. That is mended.
- [Removing a running script's log failed it](../bugs/removed-log-fails-script.md).
- A link that climbed above the site path with `..` led to different files for a command and for a mount. That is [mended](../site-path.md#links-that-climb-out).

## Left as they are

- An ordinary script is `COMPLETED` though its background children were killed in the middle of their output. Slurm has that rule too.
- A script that is wider than its queue's cap, or that excludes every worker, is accepted and stays pending. `squeue` says why.
- A queued script fails if `admin set-site-path` has moved its folder.

## Held

| probe | result |
|---|---|
| 1,821 scripts, with and without `--atomic` and `--no-requeue`, through 16 kills and pauses of schedulers, coordinators and workers | None was lost, started twice, or completed without its output. |
| 100,000 queued, through failovers and a restart of the cluster; 800,000 cancelled, of which some were archived | Every count was right, and dependencies and held scripts lasted. |
| A worker and its processes paused until its runs were requeued, cancelled or lost, and then woken | No file changed afterwards. |
| All namenodes, all datanodes or all schedulers down for 80 s; a worker killed for 43 s, or drained | The running scripts finished in their first run. |
| A worker away past its grace, or its executor or supervisors killed | Scripts were requeued, or `NODE_FAIL`. |
| A full quota; 300 MiB files; mapped files; 40 scripts appending to one file | `FAILED` for the quota, and otherwise whole. |
| Two users; a change of groups; a revoked key | Each script had only its submitter's rights, as they were at that moment. |
| 44 tasks and scripts on two GPUs, with preemption, restarts and a failover | No number was in two at once. |
| Time limits, warnings, arrays, caps, kept files, `--skip-failed`, and 12 ways of saving a script | As documented, or refused with the cause. |

## Mistakes of the probes

- Clusters in separate mount namespaces had the same path. A worker that starts kills the processes whose environment names its folder, so they killed each other's scripts. Two containers
  that share their processes, and give their workers the same `--data`, would do likewise. The outages and the mixed faults were run again with different paths.
- One probe found no scheduler after it had called `cluster start` straight after `kill -9`, twice. It passed with a second between the two, so `start` probably took the dying process for a running one. Its logs were not kept.

## Not tried

The engines and Apptainer; network partitions; full datanodes; a mount for all users; `mount = true` under task accounts, which may not open `/dev/fuse` on that machine.
