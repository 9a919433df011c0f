# Slurm's commands

**Problem.** Engines and people's own scripts speak Slurm, and parse what it prints. A flag that is accepted and ignored gives a wrong result in silence.

## Choices

| question | chosen | otherwise |
|---|---|---|
| What are the commands? | Links to `pactfs`, which looks at its own name first. `sbatch -V` takes 3 ms, against 1.1 for `/bin/true`. A submission takes 7 ms of CPU. | A shell wrapper adds a process to each call. It was not measured. |
| Which flags are refused? | Each command declares those that it honours, and any other is named in the refusal. | A list of Slurm's flags to refuse would let through whatever it forgot. |
| `--mail-type`, `--qos`, `--constraint` | Refused, but for the values that ask for nothing. Many scripts thus need a line taken out. | A warning would be lost among an engine's output. |
| DOS line breaks | Converted if every line has them, and refused by name if only some do. | Slurm refuses both. |
| `--exclusive`, `--mem=0` | `sbatch` picks a size of worker, and ties the job to the workers of that size that are up. Those added later do not count. | In the scheduler, a script's needs would depend on where it lands. |
| `singleton` | At admission it becomes `afterany` of each unended namesake. A chain of n holds n²/2 dependencies, which count against the user's limit. | In the client, two submissions could miss each other. |
| `srun` | It becomes its command. Exclusive steps take turns by binding an abstract socket for each core. | Steps in the scheduler would each cost a commit, and Snakemake runs one for every rule. |

## Checks

About thirty commands were run on Debian's Slurm 22.05.8 and on pactfs, and their output compared. That corrected two guesses: in an `#SBATCH` line a `#` begins a comment even within a word, and
`--export=LIST` still gives `HOME` and `USER`. These differences remain: a dependency on a job that never existed is refused; so are `%%` in a format and `squeue -j` with no value; `squeue -l` prints no date;
and `--parsable` beats `--quiet`. That Slurm kept no accounts, so `sacct` was not compared with it.

Snakemake and Cromwell ran at the first try. Toil's jobs exited 1 with empty logs. Its leader makes `/run/lock/toilwf-ID` with mode 755, and a job on the same machine uses the same
folder, under another account. `/run/lock` is now read-only for scripts, so Toil falls back on the run's `TMPDIR`. A private `/run/lock` would have let two jobs each take
the same lock, and `TOIL_COORDINATION_DIR` would pass from a leader that is a job to jobs on other machines. By its source, Toil would still fail on the leader's own machine if given a local `--workDir` or `TMPDIR`.

An independent test found that a script submitted from `/tmp` completed, and then lost its log and results to its account's clean-up. Such an account is now marked, and `/tmp` is left alone.

## Beside Slurm

`verify/batch-scripts/rate PROGRAM --slurm` alternates the two, on 16 slots, with 1,000 scripts from 8 submitters. Slurm had the fastest settings that we know, and neither accounts nor authentication.
**None of these runs was on a quiet machine**, where [three later ones](runs/quiet-machine.md#batch-scripts-beside-slurm) met both aims. The 32 cores had a load of 34 to 57 in the first three rows, with a build of `quick` from just before `f31f541`, and of 67 to 99 in the others, with one of `63d28d1`.

| scripts a second: pactfs | Slurm | median start, ms: pactfs | Slurm |
|---|---|---|---|
| 153 | 132 | 69 | 954 |
| 562 | 98 | 26 | 950 |
| 537 | 103 | 24 | 935 |
| 187 | 129 | 54 | 899 |
| 608 | 98 | 27 | 951 |
| 180 | 56 | 56 | 928 |
| 154 | 52 | 48 | 908 |

The aims were three times Slurm's rate, and a start in 50 ms. Five runs of seven met the first, and four the second. The slowest start took 257 ms.

Submission is the limit: in every run, scripts ended at about 0.9 of the rate at which they were submitted. Each `sbatch` makes TLS connections to both schedulers and waits for a commit, so eight of them reached 170 to 660 a second, where Slurm's
reached 290 to 1,740. We have not found out why our runs fall into two groups.
