# What a night's CPU time is spent on

## The problem

The troubled night keeps 32 processors [busy for 243 core-seconds](lending-slots.md#the-account). To be 1.4 times as fast as 4ea1618 it must use about 200 or fewer.
We looked for causes that a design could remove, rather than for slow functions.

## The causes

This is one profile of a troubled night at e9bd3a6, seed 7, on tmpfs, on an Intel virtual machine that was also compiling. Only the night's own processes are counted. They used 161 core-seconds.

| cause | core-seconds |
|---|---|
| starting and ending tasks' processes: the program 17, bash 16, wardens 4 | 37 |
| sorting and merging: finding repeated lines 6, merging 4, the rest 5 | 15 |
| the work of the tasks' programs | 16 |
| pipes, of which about a third is charging their pages to a cgroup | 9 |
| compressing and decompressing blocks | 7 |
| waking and switching threads | 7 |
| the allocator, whose hottest instruction waits for a free list to reach the cache | 7 |
| copying memory in workers and datanodes, at a dozen places | 7 |
| page faults in workers and datanodes | 2 |

The rows overlap a little, and the rest is mostly sockets, TLS and the namenodes. Two suspects were innocent. The shuffle is not compressed at all, and attempts' folders cost about one core-second even on ext4.

The largest cause is one that the customer does not have. The night's tasks last a few tens of milliseconds and the customer's last minutes.

## Five ways to start a task sooner, removed

Each of these had been added for a fraction of a millisecond, and most had never been measured on a night. The rule was to keep only what alone saves 3% of a night's CPU time.
A trial build, which was never on main, had a switch for each. These are troubled nights at half scale, seed 7, on tmpfs, on an idle virtual machine with 32 AMD EPYC processors, in three rounds.
A night used about 124 core-seconds in all, so 3% is 3.7.

| | tasks' CPU, core-seconds | seconds |
|---|---|---|
| with all five (two nights in each round) | 49.6 to 51.3 | 5.2 to 5.4 |
| without our own `pow`, so with the C math library | 51.9, 50.7, 49.8 | 5.4, 5.3, 5.1 |
| without `_exit` | 52.0, 50.9, 50.5 | 5.5, 5.3, 5.2 |
| without the C library's heap for tasks' commands | 52.6, 52.1, 51.4 | 5.5, 5.4, 5.3 |
| without the bypass of bash | 52.6, 54.3, 53.0 | 5.4, 5.5, 5.3 |
| the program's file written in pieces of 4 KiB, and not of 2 MiB | **44.1, 43.4, 42.6** | **5.0, 4.8, 4.8** |
| without all five | 47.5, 47.5, 46.6 | 5.0, 5.0, 4.9 |

None reaches 3%, and 8bbb67c removes all five. The bypass came nearest, at 2%, and it never applied under task accounts.

**The worker's copy of its program was a loss on this machine.** We had made it so that the page cache would hold the program in large pieces, which one process maps sooner. Our guess is that
32 processors which map and unmap the same large piece contend for its counters. The trial exaggerates that: on tmpfs there are no large pieces, so it stood in one file on the disk for the four workers' copies.
On the busy Intel machine, two nights at scale 0.4 with the real copy and two without it gave 23.0 and 22.3 core-seconds against 25.1 and 21.7, which decides nothing.
There, removing all five raised the tasks' share to 27.5 and 26.3, which is about 6% of the night. So the removal may cost or gain, by the machine.

A worker still copies its program if task accounts cannot reach the original. Otherwise tasks follow a link, so if the file is replaced under a running worker, they start the new version. That was already so for a worker's first 32 commands.

## Optimising the whole program

Link-time optimisation had been [tried twice](starting-a-task.md#loading-it-again), and judged by a night's seconds and by a task's start. Counted in the CPU time of all processes, it is the one change that we found above 3%.
These are troubled nights at scale 0.4, seed 7, on tmpfs, alternately on the busy Intel machine, at 8bbb67c.

| release build | core-seconds | data that the loader relocates | minutes to build, on the clock and of CPU |
|---|---|---|---|
| cargo's defaults | 67.1, 67.3, 67.4, 66.4 | 583 KiB | 2.2, 16 |
| thin, with one codegen unit | 65.1, 65.6, 65.7, 65.2 | 391 KiB | 4.0, 14 |
| fat, with one codegen unit: **kept** | **64.0, 64.4, 64.1, 64.2** | 304 KiB | 6.4, 13 |

It saves 4% of the CPU, mostly in the nodes, and needs no code. The price is a build that uses one core for minutes. So the tests build the profile `quick`, which is the release build as it was.

## Smaller changes

456b3a6 has two, and neither was timed by itself. A holder now copies a reduce's pieces once, into a buffer of the right size, where it grew one and copied large pieces twice (0.7 core-seconds in the profile).
A warden asks the kernel whether it has any children before it lists them in `/proc`, which spares four of the five listings for each command.

## What did not help

These were in the same trial, and never on main.

| | workers' CPU, core-seconds |
|---|---|
| as it was | 42.8, 42.6, 41.8 |
| fetching each group of lines into the cache before looking for repeats | 40.9 to 42.9, in six nights |
| that, with the allocator keeping free memory for 10 s and not 1 | 42.2, 42.0, 40.6 |
| that, with huge pages for the heap too | 41.8, 40.1, 40.0 |

In the profile, three cache misses in a row were 60% of the search for repeats. Prefetching had [lost in isolation](cheaper-lines.md#what-did-not-help), and we expected it to win in a night, where the cache is colder. It did not.
Huge pages saved about 1% of the night, and an idle worker has little room for them.

We also thought of skipping the combiner where the sorter has counted the repeats already, and sending counts through the shuffle. That would save 2,048 processes a night.
But it moves work from many maps to the one reduce that has the hot key, which is worse for long tasks. It was not built.

## Idle nodes

After a night and a sort, each at a fifth of full scale, on a cluster of four datanodes and two workers, every one had 7 threads. After 25 s of quiet they held 27 to 29 MiB, and after 65 s, 21 to 28 MiB.
That is within the limits of 8 threads and 30 MiB, narrowly. Of that memory 13 to 19 MiB is the program's own file.

## Against 4ea1618, on a busy host

These are bb2c7fd with whole-program optimisation, alternately with 4ea1618, on seeds 7, 7 and 2027. The times follow how long the virtual processors waited for their host, so they show no ratio.

| | 4ea1618 | bb2c7fd |
|---|---|---|
| troubled night, s | 18.4, 14.4, 17.7 | 11.2, 15.7, 10.1 |
| its core-seconds | 343, 263, 311 | 261, 308, 237 |
| waiting for the host in that run, s | 268, 25, 157 | 16, 120, 2 |
| sort in 64 MiB blocks on tmpfs, s | 2.73, 3.11, 3.25 | 2.45, 3.33, 2.36 |
