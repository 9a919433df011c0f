# What a sick machine costs a night

## The problem

The scheduler's rules for a sick worker had run only against a model, in which a slow worker is always exactly ten times slower. `bench night --sick worker` slowed the worker's
process and not its tasks, which no real fault does. And nobody had timed a night with any sick machine.

## Two tools

A hung disk and a power cut without a reset need root, a filesystem for each node, and network namespaces. The fault check's rig has all three, so [`verify/faults/night`](../verify/faults/night) runs the
benchmark on that rig, where building them into `pactfs bench` would have meant a second copy in Rust. To slow a machine, both stop the node and all its descendants for 90 ms in every 100.

The fault check has three new scenes. They come after its last episode, since a new card in its decks would change what every recorded seed does.

## What the first real run showed

| what | why | cure |
|---|---|---|
| The slow worker was named after 5 s, and then called well and sick again five times in 2 s | Its tasks took about 300 ms against 20, and any attempt under 300 ms counted as a sign of health. One such sign acquitted it | An attempt that is late but brief counts for nothing, and brief now means 100 ms. Acquittal takes three ordinary attempts in a row |
| From the code: a job could wait four times a task's length for the one task on a worker that was known to be slow | Its duplicate needed the same proof as any other | It is duplicated at once, if a slot is free that nobody wants. In the model, a job of 10 s tasks takes under 21 s in place of 40 |

The model missed the first because its tasks do not vary.

## Measured

One run each, on an idle machine of 32 cores, with the rig's four workers of 4 slots and five datanodes. A second round was cut short by our own time limit, after its first night.

| | night, s | longest stall, s | named after, s | no complaint after healing, s |
|---|---|---|---|---|
| a worker is absent | 16.1 (the machine's first night), 13.5 | 0.05 | | |
| ... ten times slower | 14.1 | 0.05 | 1.1 | 59.9 |
| ... its disk hangs | 14.0 | 0.04 | 3.8 | 0.4 |
| ... loses power silently | 13.2 | 0.04 | | 0.2 |
| a datanode is absent | 11.2 | 0.07 | | |
| ... ten times slower | 11.4 | 0.05 | 3.0 | 6.1 |
| ... its disk hangs | 11.5 | 0.05 | 2.4 | 12.7 |
| ... loses power silently | 11.1 | 0.06 | | 0.2 |
| the coordinator is absent | 10.8 | 0.05 | | |
| ... loses power silently | 11.5 | 0.65 | 0.6 | 0.7 |
| ... is cut off from the datanodes | 10.9 | 0.05 | 4.5 | 0.0 |

All are within 7% of the quicker night without the machine. The slow worker's 60 s is on an idle cluster, where no task can speak for it. Under the fault check's load it was trusted again within the 10 s that its whole scene took.

**This does not show the goal for tasks that last minutes.** A worker is found slow only when five attempts have ended late, and until then its tasks get duplicates only at three times their expected time. A night of few waves
would feel that. To find it sooner we would compare the bytes that running attempts move each second with their peers'.

## Duplicates on a quiet night

With six times the slots on one machine, two nights started 0 and 1 duplicates, and no node was suspected or called sick. On 250 two-core machines a quiet night of 93,482 tasks started 162. We had no timeline of it, and changed nothing.
Our suspect is that one sample which finds a task asleep is enough for a duplicate after 100 ms, when slots are free. We would try asking for two samples in a row, and see what that costs a troubled night.
