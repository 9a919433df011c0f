# Keeping machines full of batch scripts

## The problem

Scripts went to the emptiest worker, and a wide one reserved a worker and left it idle. Two cases showed it. Four scripts of one core and ten hours took a core on each of four workers, so a script
of four cores waited with 12 of 16 cores idle. And one core that was taken for ten hours kept the other seven idle, while scripts with a limit of a minute waited.

## What was built

- **Best fit, by time too.** Among the 32 fullest workers with room, a script takes the one whose use it extends least. Workers with GPUs that it does not need come last.
- **The reservation goes to the worker that comes free first** by time limits, even if that is full.
- **EASY backfilling** on workers that scripts have reserved. A line keeps its scripts by limit too, so finding the longest that fits is one lookup.
- **Affinity.** Each run gets its own CPUs. The worker counts them, and an abstract socket for each tells other workers on the machine.

Nothing is stored for this. A new scheduler makes each timetable from the starts and limits in the log.

## Beside Slurm

`verify/batch-scripts/mix --seed N` sends 48 to 77 sleeping scripts of 1 to 8 cores and 1 to 4 minutes to 4 machines of 8 cores, at 1.5 times their capacity for 150 s. Slurm 22.05.8 had `sched/backfill` with
`bf_interval=1` and `bf_resolution=1`, far above its defaults. Each cell is one run, on a machine with a load of 40 to 200. "Before" was run on three seeds only.

| seed | cores used while scripts came, %: before | now | Slurm | until the last ended: before | now | Slurm | wait of 8-core scripts, mean and longest, s: before | now | Slurm |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 49.4 | 87.1 | 87.2 | 57.7 | 74.1 | 81.1 | 221, 264 | 14, 49 | 30, 75 |
| 2 | 73.0 | 83.5 | 81.9 | 58.6 | 58.4 | 61.2 | 103, 141 | 44, 81 | 52, 118 |
| 3 | 76.5 | 81.1 | 80.8 | 63.2 | 63.9 | 61.9 | 38, 62 | 13, 28 | 43, 127 |
| 4 | | 72.6 | 69.3 | | 70.5 | 70.3 | | 41, 97 | 55, 112 |
| 5 | | 77.1 | 75.3 | | 65.8 | 69.8 | | 103, 132 | 87, 113 |
| 6 | | 79.0 | 80.8 | | 72.8 | 72.9 | | 60, 105 | 79, 109 |
| 7 | | 77.8 | 79.9 | | 71.8 | 76.5 | | 33, 53 | 80, 111 |
| 8 | | 86.3 | 81.0 | | 74.8 | 70.5 | | 45, 135 | 41, 114 |
| mean | | 80.6 | 79.5 | | 69.0 | 70.5 | | 44, 85 | 58, 110 |

So the two use the cores about equally: we are a point ahead while scripts come, and a point and a half behind over the whole, where single seeds differ by up to seven. The widest wait a quarter less on average, and longer on two
seeds of eight. The others wait 16 s on average under both. Slurm serves one user's scripts in order, and we serve the line that holds least, which favours the wide.
Packing and backfilling were not measured apart. Each mends one of the two cases above.

## Options that were dropped, by reasoning and not by measuring

| option | why not |
|---|---|
| A line for each magnitude of time limit | A user's many lines would each take a core ahead of the wide script. An index within the line does the same work. |
| Reserving the worker with the most free cores, as jobs do | Backfilling fills that worker, so the reservation would hop, and the wide script could starve. For the same reason nothing is backfilled under a job's reservation. |
| Taking no limit for a year, as Slurm does | Everything with a limit would pass the wide script for ever. Here such a script may end at once, so `--time-default` is what makes backfilling work. |
| Lifting only the freed worker's reservation | The line's other reservations count in its share, so it would lose its turn on just the worker that it needs. All of a line's are lifted, and it has 16 at most. |
| Ranking workers at every tick | That is every running script, for every wide line, 20 times a second. A ranking is kept for a second, and its first eight are checked. |

A script that joins a line which is already waiting is backfilled at the next tick, up to 50 ms later.
