# What an attempt costs its worker

**The problem.** At full size a machine runs a datanode and a worker with two slots on one core, so each core-millisecond of an attempt counts. An empty attempt cost about 4 ms, and a map that printed its own split of 64 MiB always spilled.

All figures are core-seconds, read from `/proc` for each kind of process, with the profile `quick` and data on tmpfs. The machine was overloaded, and its speed varied by half between minutes.
So small differences come from *pairs* of clusters that ran at the same time on the same cores. No figure in seconds is worth giving. Every night's output was checked.

| change | measured on | gain by itself | kept |
|---|---|---|---|
| [No `syncfs`](asking-without-flushing.md) | a slow disk | 26% of the bytes written; nothing on tmpfs | yes |
| No bash for a plain command | 3,000 attempts at `/bin/true`, 2 cores, one run each | 4.8 to 2.9 ms an attempt, for the whole cluster. Under accounts 6.2 to 3.2, of which some is noise | yes |
| | a fifth of a quiet night, 8 cores, one run each | the tasks' 10.2 to 8.8, which is 3.5% of the night | |
| Sort and run memory from the machine | sorting 800 MB in splits of 64 MiB, three alternate runs | 24.1, 15.5, 18.5 to 13.0, 18.4, 16.4. Against the datanodes' CPU in the same run, the workers' fell by 18% | yes |
| | in splits of 200 MiB | 22.6, 24.2, 19.5 to 20.3, 12.1, 11.9 | |
| | the night, whose splits have 1 MiB | nothing | |
| Huge pages for a worker's whole heap, with free memory kept for 10 s | three pairs of nights on 8 cores, and three on 2 | 5 to 8% of the worker on 8 cores, and 4 to 9% on 2. That is under 2% of the night | no |
| | three pairs of sorts on 2 cores | 8 to 11% of the worker. Its page faults fell from 138,000 to 8,000 | |
| The same for datanodes and namenodes | those nights | within the noise, for twice the memory | no |
| A pool of huge pages for a worker's buffers | three pairs of sorts on 2 cores, in the tests' profile | 5.69, 5.68, 5.70 to 5.29, 5.17, 5.23 for the worker, and 5% of the whole. Its page faults fell from 136,000 to 8,000. The night was not measured | yes |
| One runtime thread in place of two | three pairs of nights on 2 cores | about 2% of the worker and 3% of the datanodes, which is near the noise | no |
| No thread for a silent stderr | a profile of empty attempts | at most 0.05 ms an attempt. Not built | no |
| Three fewer reads of `/proc` for each command | the same profile | about 0.05 ms an attempt, by their share of it | yes |
| Hash aggregation with the counts beside the text | a prototype | 0.4 of 51 core-seconds, within the noise, for 250 lines. Not built again | no |

One thread would also let any blocking call stall every attempt of its worker.

## Starting without bash

A prototype had a list of ten builtins and its own search of `PATH`. A program could have told the difference: bash sets `_` and `SHLVL`, drops `PS1`, reads `BASH_ENV`, and runs a script with no `#!` line itself. Some of that differs between versions.

So nothing is assumed. A worker that starts asks its own bash for its builtins and keywords, and has it run `env` to see what it changes. If bash says anything, or a variable steers it, there are no shortcuts.
If the program fails to start for any reason, bash gets the command after all, so every error message is bash's own. `a_program_that_starts_without_bash_cannot_tell` runs ten commands both ways. Only the order of the variables differs.

Rust's `Command` ends with `execvp` when it has a hook, as it does under accounts, and that gives a script with no `#!` line to `sh`. So the last hook calls `execve` itself.

## Huge pages

We expected them to lose on 2 cores, and they gained there too. What stopped them was an idle worker, which may hold 64 MiB. After a small night it held 39 MiB without them, and 55 to 76 with them.
In the next six minutes three of four workers grew to 90 MiB or more: `khugepaged` makes a whole huge page again of any 2 MiB in which one small object lives on. A look after 35 s had missed that.

So only buffers of 128 KiB to 8 MiB get huge pages, from a pool of their own. Those are all freed when work ends, and the pool then gives its pages back. A minute after the same night, four workers held 44 or 45 MiB.

## What is left

An empty attempt's 2.9 ms are now 0.7 for the program, 0.7 for the worker, 0.5 for the supervisor, 0.8 for three namenodes and 0.15 for the scheduler. The worker's and the supervisor's profiles are flat.
