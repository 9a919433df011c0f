# A shell on a worker

## The problem

An independent trial found that over half of a centre's users need `srun --pty`, `salloc` or a shell in their running job. It must last through a failover, admit only the owner, and free the cores of a user who has gone.

## Which way the bytes go

| option | for | against |
|---|---|---|
| The worker dials `srun`, as in Slurm | No relay. | Login nodes must listen, and workers be trusted by them. |
| `srun` dials the worker | No relay. | It needs tickets, and a worker's port open to users. After a hot restart that port belongs to an executor which does not have the run. |
| **The scheduler relays** | Both ends reach it already, it knows owners and revocations, and it sees the user fall silent. | Bulk output loads it, and keys wait during a failover. |

Only the last was built. Each end publishes its whole state, and the scheduler keeps the newest, so a failover needs no code of its own. Streams are stop-and-wait, a pipe's worth at a time.

## Who serves the far end

The worker could hold the pseudo-terminal, but it is root, and would parse what users send. Instead its supervisor starts `srun` again within the job, under the job's account. That process has the job's mount, CPUs,
memory limit and transaction by being there, and reaches the scheduler by the run's socket. An interactive job is then a script whose program is that `srun`, so `--atomic`, time limits and `scancel` needed almost nothing.
The cost is that process's memory, which counts in `--mem`.

An atomic job commits if its program exits 0. A closed window must not look like `exit`, so the end of a terminal's input is a hang-up, and after one the far end never exits 0.

## Measured

With a dev build on one machine, under a load of about 90:

| | |
|---|---|
| `srun true`, from start to exit, median of seven | 55 ms |
| a key's echo: median, and the slowest 1% | 2.3 ms, 8.5 ms |
| 200 MiB through stdout, and through stdin | 34 to 42 MB/s, and 28 MB/s |
| from `kill -9` of `srun --pty` until its job has ended | 22 s. A command that ignores signals adds 10 s. |

## A wrong guess

A test's trap on `HUP` never ran in an interactive bash. We blamed `TERM` and `HUP` arriving together, and began to work round that. Five lines of Python showed that bash at its prompt runs that trap in neither case, and
without a trap dies in both. The test was wrong, and the workaround was dropped.
