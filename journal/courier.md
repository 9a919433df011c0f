# A task's call that starts almost nothing

## The problem

A scatter task calls `pactfs` nine times, and took 110 ms to use 35 ms of CPU. [Two rounds of trimming](starting-a-task.md) had left a call
at 2.7 ms, where `/bin/true` costs 1.2. A profile showed why neither could go much lower: beside the page faults, the C library asks the processor what it can do, and
in a virtual machine each such question is a trap. Those alone were 6% of all the time spent in `pactfs` processes. The 9,200 calls of a night came to about a tenth of its CPU.

## The options

| | |
|---|---|
| A bash function or loadable builtin, which would save the fork too | Reasoned, not built. It serves only bash, and subshells would share its connection |
| A small program that knows the commands itself | Reasoned, not built. Every flag and message would exist twice |
| **A small program that knows nothing, and has the worker run the command** | Kept, in 9f4b324 |

The [courier](../crates/jobs/courier/src/lib.rs) is 6.5 KB, and is linked against nothing. It sends its arguments over the transaction's socket. The worker parses them with
the same code as the whole program, and runs the command through the same gate as any participant's. Local files and stdin are read by the courier, so with the task's rights. For any other
command or any doubt it becomes the whole program. A test runs one script both ways, and compares all that is printed.

## What it gave

Troubled nights on an idle machine, one build with a switch, alternately, on seeds 60 to 62:

| | seconds | processors busy, core-seconds | tasks' own CPU, s | a scatter task, ms |
|---|---|---|---|---|
| the whole program | 11.66 (the machine's first), 11.26, 11.28 | 307, 271, 284 | 114, 98, 95 | 114, 109, 115 |
| the courier | **9.44, 10.06, 10.08** | 237, 242, 251 | 77, 77, 78 | 85, 94, 98 |

From a shell loop in a task, on a machine at load 80, three times each. The CPU is the task's, with bash's fork and without the worker's share:

| | the whole program | the courier |
|---|---|---|
| `stat`, ms of CPU | 3.7, 3.8, 3.9 | 1.5, 1.4, 1.5 |
| `put` of 260 KB | 4.3, 4.5, 4.3 | 1.5, 1.5, 1.6 |
| `ls`, which it hands over | 3.8, 4.0, 3.6 | 4.0, 3.9, 4.0 |
| `put` of 400 MiB, s | 1.14, 2.33, 1.45 | 1.37, 1.50, 1.45 |
| `cat` of it, s | 0.42, 0.59, 0.60 | 0.54, 0.44, 0.56 |

## What it costs

It is 150 lines of system calls by hand, for x86-64 alone; other machines run the whole program as before. A library would have made those calls, but cargo cannot yet build one
crate's program for another to carry, so it is compiled by itself and can depend on nothing. It cannot say *why* stdin or stdout failed.

And the worker now parses what tasks type. We had thought that harmless, and a second reader showed within minutes that it was not: a duration of 2^64 seconds made
a library panic, so that one job could have killed every worker. The same reader found that an empty `PACTFS_TXN` made the courier call an abstract socket, which any local account could
have opened. Both are mended. Another panic in parsing would still stop a worker.

## One budget for a task's connections

Each connection to a transaction's socket was bounded, but their sum was not: a task of 10 MB could make its worker hold 64 MiB for each of 1,024.
Our hostile test sent one bad frame at a time. Now all of a transaction's participants share [one budget](../crates/access/client/src/join/budget.rs),
which also covers answers that nobody reads, couriers' commands, and the log of requests. Requests and answers wait for room. A courier's command cannot, since
the commands that hold the room may be in its own pipeline, so it falls back to the whole program. The budget is for each task, not for the worker: a shared
one would let a task that stalls halfway through a frame hold up other users' tasks.
