# The idle seventh of the night

## The problem

While the night runs at full speed, 12 to 15% of the processors are idle. A patch task holds its slot for 140 ms to use 12, and
those tasks take a third of all the slots' time. One alone makes a read and a write in about a millisecond; in the night that
takes four.

`/proc/*/schedstat` showed where it goes. In a quiet night at scale 0.4 the workers' threads ran for 21 s and *waited for a core*
for 26, a quarter of a millisecond each time that they woke; datanodes ran for 11 and waited for 12. A read and a write are eight
wake-ups in a row, and each may land behind a task that is in the middle of its time slice.

## What we tried

[Earlier](the-night.md) `nice` had changed nothing. One reason is that each node has a session of its own, and a kernel with
automatic groups shares the processor between sessions first. So we also tried the groups' own niceness, and short time slices
(`sched_setattr`, Linux 6.12), which let a waking thread go first. Quiet nights at scale 0.4 on an idle 32-core machine, two seeds,
on c6df199 with the changes of 9edc53a. These were switches in a trial build, and were never on main.

| | seconds | a patch task, ms | a scatter task, ms | workers' wait for a core, s |
|---|---|---|---|---|
| as it is: tasks at nice 5 | 3.75, 3.81 | 129, 127 | 86, 91 | 26, 28 |
| a session for each slot | 3.86, 3.78 | 153, 146 | 87, 87 | 35, 36 |
| that, at nice 15 | 3.66, 3.75 | 124, 124 | 86, 90 | 24, 26 |
| that, at nice 10, with slices of 0.2 ms for nodes and calls | 3.87, 3.52 | 126, 114 | 91, 84 | 31, 28 |
| at nice 19, those slices, and sorting under `SCHED_IDLE` | 3.88, 3.77 | 105, 103 | 88, 87 | 20, 20 |
| tasks and sorting under `SCHED_IDLE`, short slices for nodes | 4.40, 4.21 | 98, 93 | 105, 103 | 7, 8 |
| huge pages for all nodes | 3.99, 3.61 | 136, 119 | 96, 85 | 31, 27 |

The last policy does what we wanted: the nodes all but stop waiting. The night is slower for it, since the waiting moves to
the tasks, and threads switch 40% more often. We had guessed that the idle time would be filled. It is not: with as many slots as
cores, some core has two things to run and some other none, whoever goes first. None was kept.

## What we kept: fewer wake-ups

A trace of one patch task had four more wake-ups for each read and write than we could account for. The socket between a task and
its worker was watched for room as well as for data, as tokio watches every socket, and a Unix socket reports room each time that
the other side reads. It is now watched for room only when it is full (9edc53a). That gain was not measured by itself.

## What is left

[Keeping blocks on the worker](block-cache.md) saved one of a patch's three trips, but gained little, and was removed. Lending a waiting task's slot would break what
`--slots` promises ([later we did](lending-slots.md)). Not waking a task for a write's answer would save two of its six wake-ups, but every other participant would then have to wait for writes
that are still in a socket; we judged 4 core-seconds not worth that risk (reasoned, not built).
