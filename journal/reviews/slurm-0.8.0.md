# Review of terminals, backfill, affinity and queues' limits in 0.8.0

Read: both ends of a terminal, the relay and its owner check, backfilling, CPU affinity, queues' limits, changed time limits, the history's index, and the dashboard's changes.

## Found

| | |
|---|---|
| **`srun --atomic --pty` committed half of a command's work**, and exited 0. At the shell's exit the kernel hung up what was in the foreground, such as `>(gzip > out)`. The worker killed the rest as daemons, since a terminal has its own session. | Mended. The far end waits for that session's processes, and fails if one was hung up. Its test failed before. |
| A browser test still expected `published` in the timeline's legend, which now says `succeeded`. | The test is mended. It failed before. |
| At a queue's cap, narrow scripts starve a wide one. This is older than backfilling. | [Open](../bugs/narrow-scripts-starve-a-wide-one-at-a-cap.md). |

## Tried, and sound

All with dev builds, under a load of 15 to 90.

- **Streams.** 39 MB each way through a job, an atomic job and a step, while the scheduler was paused for 28 s and then killed three times. Every byte arrived once, and an idle session lasted too.
- **Revocation** ended a job's session and a step's at once. An atomic command that exits 0 on `TERM` committed nothing.
- **Other ends of an atomic job** committed nothing: an unreadable stdin, a full stdout, and Ctrl-C of a pipeline that feeds it (25 times).
- **After a worker's restart**, a step starts in an older script, and a changed limit is obeyed. An interactive job cannot be requeued.
- **Backfill.** A script as wide as the worker started within a second beside 300 narrow ones, with and without time limits.
- **Affinity.** Eight scripts on two workers of one machine got eight different CPUs.
- **The dashboard**, in Chromium: scripts' totals, bars, notes and clicks gave no error, and markup in a name stayed text.
- **Steadiness.** The 12 tests of terminals, limits and accounts passed three times each, nine at a time on three CPUs. The six engines passed once, on eight CPUs.

`verify/batch-scripts/rate`, in scripts a second, alternately and under a load of 60 to 80. For the second row the system call was made to fail. The noise hides any difference, so it still wants an idle machine.

| | | | |
|---|---|---|---|
| pinned | 91 | 185 | 321 |
| not pinned | 109 | 315 | 275 |

## Left

- A step in an atomic script is part of its transaction. So what it wrote before it failed or was hung up commits with the script.
- The relay and changed limits are still not in the simulator.
- The history's index was only read, and its test run. No history that 0.7.0 archived was searched, beyond the recorded folders.
- The changed browser test ran with the command line standing in for the Python module. Three others, which need that module, were not run.
- Not looked at: the scheduler's CPU with many wide scripts waiting, and the comparison with Slurm.
