# The fixes to steps and caps, tested

An independent test read the changes to `srun`, `salloc`, `sbatch` and queues' caps, and ran about 150 commands on two clusters: one with those changes, and one without. It asked Slurm 22.05 about 11 of them.

| what | commands |
|---|---|
| flags, variables, folders and streams, as a job and as a step | 60 |
| terminals: keys, job control, nested shells and atomic shells | 28 |
| waits under a held cap | 7 |
| visitors of atomic scripts, and a namespace | 15 |
| directives, singletons, file commands and signals | 30 |
| quotas, mappings, daemons, and a killed worker, scheduler or `srun` | 15 |

None lost confirmed data, and none committed half of an atomic job's awaited work.

## Mended

- [A held cap deadlocked with `salloc`, and with a script that ran a job](../bugs/held-cap-deadlocks-salloc-and-job-run.md).
- [A held cap deadlocked with a script that waited for a file](../bugs/script-that-watches-a-file-deadlocks-at-a-cap.md).
- [An atomic command on a terminal lost its work to a `timeout`](../bugs/atomic-terminal-takes-timeout-for-a-job.md).
- [`SRUN_CPUS_PER_TASK` beat `-c`](../bugs/variable-for-cores-beats-sruns-flag.md).
- [`salloc` exited 129 after its own `scancel`](../bugs/salloc-exits-129-after-its-own-scancel.md).
- [`srun` panicked within a namespace of processes](../bugs/srun-panics-in-a-namespace.md).
- [A `#PACTFS` line in another script's text was refused](../bugs/directive-in-a-string-is-refused.md).

## Found and left

| bug | before the changes |
|---|---|
| A visitor that opens a file for writing and writes nothing, as a query in SQLite does, fails an atomic script if it then fails. | It passed. |
| A step under `salloc` or with `--jobid` refuses flags that make no difference, such as `--oversubscribe`. | It passed. |
| A step exits 0 though its `pactfs put` was refused over a quota. Its job does fail. | The same. |

`USR1` to an atomic `srun` that only awaits its command's background now discards the work, with exit code 138. Task accounts, GPUs, workers without root and a worker's restart were not tried.
