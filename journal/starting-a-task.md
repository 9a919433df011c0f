# What a task pays to start, and to call `pactfs`

Several of the tricks below were [later measured one by one, and removed](cpu-of-a-night.md#five-ways-to-start-a-task-sooner-removed).

## The problem

On the baseline night, tasks' processes used 120 to 145 core-seconds, about half of all the CPU spent. Their own work was a small
part: in the profile the kernel had more than the programs, most of it page faults and unmapping. The night starts `pactfs` about
17,000 times and bash 8,000 times. [one-program.md](one-program.md) has the first attempts.

## Loading the program

`pactfs stat /` under `pactfs run`; median CPU of 300 interleaved runs, on a virtual machine at load 100. Compare within a column.

| build | faults | ms | ms | ms |
|---|---|---|---|---|
| `/bin/true`, for scale | 51 | 1.49 | 1.45 | 1.39 |
| baseline (5b4b6db) | 385 | 4.95 | 4.80 | |
| linked statically, at a fixed address | 246 | 3.18 | 3.12 | |
| fixed address, only libc and libm shared; first allocations from one area; `_exit` | 232 | 3.67 | 3.59 | 3.34 |
| that, with the area faulted in by one `madvise` (in 64fe289, removed since) | 246 | | 3.67 | |
| that, without the `madvise`, and file commands parsed by themselves: **kept** | 182 | | | 3.11 |

Static linking was faster than the dynamic build beside it, by half a millisecond. We did not keep it. It would take away the system's
name-service plug-ins and its security updates of libc, and it would silently switch off the fault check's clock jumps, which
use `LD_PRELOAD`. It was only ever a build flag, and was not committed. We did keep the fixed address for a time, and have
since taken it out. It gave up the randomisation of the program's own image in every server, root workers included, and no test looked.
Tasks' short commands now start a [courier](courier.md) instead. What the others lose has not been measured again.

Two wrong guesses. We expected the area to save a hundred faults against mimalloc's pages, but describing all 40 commands to clap
took 400 KiB of it, so it saved about 35 until the file commands got their own parser. And faulting it in at once saved nothing: the
cost is in the pages, not in the traps.

The night's own task programs are subcommands of `pactfs`, so they too start sooner now, and so does the bare night. They were
left out of the short parser, which only commands that users' tasks call go through.

Timing the other commands that users' tasks call, which the night does not, found two more. A joined `batch` started eight threads
that it had no use for (7.95 ms, now 4.57). And `put` of 4 KB reserved a MiB, which made mimalloc set itself up (3.24 ms, now 3.01).

## Loading it, again

In a later night 19,500 starts still cost about 50 of its 290 core-seconds, and the largest part was mapping the program's pages and
unmapping them. Median CPU in ms, and faults, of 300 interleaved runs under `pactfs run`, at load 35. Compare within a table.

| build | `stat` | `put` of 260 KB | a task program |
|---|---|---|---|
| `/bin/true` | 1.20, 51 | | |
| before (3cb97e7) | 2.86, 177 | 4.07, 375 | 2.88, 254 |
| whole-program optimisation, which took 8.5 minutes to build | 2.92, 190 | 4.10, 382 | 2.78, 262 |
| the C library's heap in place of the area, and no libm: **kept** (9edc53a) | 2.72, 157 | 3.40, 234 | 2.57, 192 |

So the area is gone, and the allocator is simpler for it. Then we tried the same bytes in different files:

| the program's file | `stat` | a task program |
|---|---|---|
| as the linker wrote it | 3.38 | 3.11 |
| copied 4 KiB at a time | 3.80 | 3.42 |
| copied 4 MiB at a time: **kept** (9dddf98) | 2.72 | 2.61 |

The page cache keeps a file in pieces as large as the writes that made it, and maps each piece at once. So a worker that has run 32
commands makes itself such a copy, of the 23 MB that are ever loaded. Aligning the program for pages of 2 MiB saved a further 6 to 8%;
we left that, fearing for idle nodes' resident size.

On whole troubled nights the copy did less than we had reckoned. Three seeds, alternately, on an idle machine:

| | seconds | tasks' CPU, s |
|---|---|---|
| a link | 11.56 (the machine's first full night), 10.17, 10.51 | 113, 99, 102 |
| the copy | 9.98, 10.44, 10.53 | 93, 96, 97 |
| the copy, and thin link-time optimisation | 10.15, 10.53, 9.99 | 93, 97, 95 |

Tasks use 3 to 5% less, and **the night's seconds show no gain**. We kept the copy for the CPU, and not the optimisation. The bare
night has no such copy, which flatters us a little beside it.

In the end the short commands [stopped loading it at all](courier.md).

## Not starting bash

`bash -c :` cost 2.9 ms there. A command that is only a program and plain words is now started directly, as make does, and anything
else, or any failure to start, goes to bash. This helps a quiet night more than a troubled one, most of whose commands are wrapped in
a `case`. The bare night still starts bash for every command. The gain was not measured by itself.

## Round trips

A patch task reads and writes 32 ranges, one after another, and held its slot for 150 to 220 ms to use 12 ms of CPU. A write at an
offset reads nothing, so once one has succeeded in a transaction the next to that file cannot fail; it is now reported done at once, and
travels with the next request. That removes one of the three remote calls for each range. Patch tasks now take 117 to 129 ms,
measured on another machine, so the two figures do not show the gain.

Lending a waiting task's slot to another would fill the idle fifth of the CPU. We did not: `--slots` promises a number of tasks at once.
