# A night on a thousand nodes of one machine, and what they keep when idle

Three things were not met. The crowd's tasks were not a night's. After work a worker kept up to 37 MiB, against a limit of 30. And the idle coordinator used over a tenth of a core.
The second is mended, the first only partly, and the third hardly. [runs/scale.md](runs/scale.md#a-crowd-on-one-machine) has the final figures. The machine had 32 cores, and was busy with other tests throughout.

## Holding a night open

`bench night --hold COMMAND` puts a command after the last of each map, and turns duplicates off, since they would be held too, in the slots of maps that had yet to start. The gate and the kill stay in
`verify/crowd`, which counts the maps that wait in `/proc/locks`.

The first trial never reached its fault: `status` showed 385 transactions with 960 maps held. A transaction that has made no request is only a number in its session's row, and maps that count or sort make none.
So we had each map make one read. That also makes it save its run, which we knew, and so makes every reduce call most datanodes, whose price we had not reckoned.

| datanodes and workers, each | from the gate until the outputs were checked, s | |
|---|---|---|
| 80 | 1.8 | passed |
| 250 | 14 | passed |
| 320 | 38 | passed |
| 500 | | **failed**: a request of the driver's had no answer in a minute |

At 320, a profile had the datanodes on eight cores, and their largest share outside the kernel was handshakes. The coordinator had about one. At 500 we then tried these, all with the seed that had failed:

| change | result |
|---|---|
| A call that times out no longer hangs up on a handshake that is under way (bfbabb7). From the code: a probe's timeout had any that took 2 s begun again | outputs right, **118 attempts interrupted** |
| That, with namenodes and arbiters weighing as 28 sessions each for the kernel. Not kept | the driver was the one starved, and **its session expired** |
| No read, and a shorter hold: the plain `--night` | outputs right, **190 attempts cut short**. Starting the maps took 28 s, so many were held past the 30 s after which a run is saved anyway |
| The read again, with the driver favoured too (02e7ae0). Not kept | done in 38 s with no attempt lost, and writes stalled for 3 s at most. But **a starved scheduler was deposed** |
| A worker [outwaits a coordinator that answers its other calls](client-resume.md) (35051ea) | **the driver gave up** on a scheduler that could not reach the coordinator for 69 s. With a new seed it passed |

The plain form was made after a failure and is easier, as a second reader confirmed. So the first stays, as `--touch`, and is the one that counts. The same reader found the older check as strict as before.

The fourth row suggests that the fault is the coordinator's share of the machine, which separate machines would not have. But the last shows something that they might. No job ended for 90 s, while the machine opened 6,000 connections a second;
five seconds after the driver left, the scheduler was answered, and nine more saw every job ended. So the driver's thousand requests a second, each sent again when it timed out, seem to have kept up an overload that they had not caused. That is from the timing of one run, not from a profile.

What we would try next (reasoned, not built):

- The coordinator runs every request to its end, though its caller may have gone, or sent it again. It could drop a query whose connection has closed.
- A client replaces a connection that was silent for 2 s, which is right after a partition and wrong under overload. The kernel knows which, by whether our bytes were acknowledged.
- One read may dial every datanode at once. A bound must not let dead hosts hold up the dialing of live ones.

The crowd also needs up to 28,600 of this machine's 32,768 process ids.

## A trial that is not in the program

57b7982 tries the second of those: a silent connection is kept if the other machine has acknowledged all our bytes. It also gives a handshake 30 s in place of 5. One run each, on the seed that had failed:

| crowd | `ef8a573` | 57b7982 |
|---|---|---|
| 100 nodes on 5 cores, which other work shared | **failed**: a client did not find the new coordinator | **failed**: a session expired, the driver's as it seems |
| the same, with the driver on other cores | passed; longest stall 20 s | passed; 13 s |
| 500 nodes, unchanged, on an otherwise idle machine | not run | passed; longest stall 23 s, and 634,000 connections opened |

So the small crowd fails because its driver is starved, and the large one may in part. The pass at 500 does not show a cure: every failure there had other tests running beside it, and the connections are as many as before.
It came after the fault check had begun, and has no test, so the next commit takes it out. It also lets the simulator's dials wait 30 s, which wants a look.

The design that would avoid the problem (reasoned, not built) is to leave a saved run on its worker's shelf too, and read the filesystem only if that worker fails to answer. Reduces would then call only their job's crew,
and not ask the coordinator about each pair of a map and a reduce. That matters beyond this test, since every map that lasts over 30 s saves its run.

## Idle memory

Of a worker's resident memory up to 16 MiB is the program's file, which leaves 14 for its own. With nothing changed but the first row, the largest still had 30 MiB in all, at 250 nodes.

| what it kept | how we knew | cure |
|---|---|---|
| For each open connection, 128 KiB to read into and up to 100 more for frames | from the code | a connection has buffers only while it has bytes in them |
| Up to 280 connections, 40 s after the work | its open files | they close after 15 to 30 s without a call, not 30 to 60 |
| 2.2 to 3.7 MiB in the C library's heaps, which TLS and zstd use | `smaps` | one heap for all threads, and trimming it: 0.2 to 0.5 MiB. Trimming alone had left up to 3.5 |
| Perhaps the pages of a thread that missed its turn to collect | a guess | each is held until the others have taken theirs, for 10 ms at most. The largest worker was no smaller for it |
| A spare read buffer for each thread, which we had just added to save allocating | the two rows below | none is kept |
| A few small objects for every datanode that it had ever called | the same | a channel forgets a connection when it closes |

With every connection closed the largest worker still had 31 MiB, and more the more datanodes there were. Three workers and 150 datanodes showed the same in a minute. We blamed the spare buffer, which could pin a page of 4 MiB, and were mostly wrong:

| mimalloc's resident MiB in each of three workers, 40 s after a tenth of a night | |
|---|---|
| about bfbabb7 | 8.3, 8.3, 8.3 |
| with no spare buffer | 7.2, 6.3, 7.5 |
| and nothing kept of closed connections (02e7ae0) | **5.3, 5.1, 5.0** |
| and with mimalloc told to reclaim pages when it frees. Not kept | 5.2, 4.6, 5.1 |

Each of those objects was made by one of many short-lived threads, and so probably kept a page to itself. After a full night the largest worker now has 21 to 26 MiB.

Troubled nights at 35051ea, alternately without these changes and with them, took 23.6, 25.0 and 27.4 s against 27.1, 27.6 and 20.6. The machine was so busy that this would hide a cost of a tenth, or more.

## Heartbeats

A profile of the idle coordinator of 500 datanodes:

| share | what |
|---|---|
| 31% | the threads of its name-replica, which watch the other namenodes and the arbiters however few datanodes there are |
| 29% | the kernel sending answers. On one machine that includes delivering each, and waking the datanode |
| 29% | our code and TLS, with no function above 3% |
| 11% | reading, and waking threads |

Every tick polled a future for each datanode to see whether its connection had closed; it now reads a flag. Three clusters ran side by side, for three rounds of 8 s:

| coordinator's cores | |
|---|---|
| before | 0.089, 0.095, 0.099 |
| with the flag, and the buffers above | 0.089, 0.091, 0.080 |
| and huge pages. Not kept | 0.082, 0.086, 0.084 |

That is little more than the noise, and an hour later, with the machine busier, the final program used 0.12. Only fewer messages would make a large difference, and we built neither way to send fewer (reasoned, not measured):

| option | why not |
|---|---|
| Report once a second, and hold the answer until there are orders | Orders would come sooner. But the gap between reports and the lateness that is forgiven add up to the 2 s in which a frozen datanode is noticed, and crowds already take healthy ones to be down |
| Leave most heartbeats unanswered | It would save a quarter at most, and a datanode would learn later that the coordinator had been paused and replaced |

## The crowd passes

At 36be254 `verify/crowd --night --touch --seed 30481874` passed three times running on an otherwise idle machine of 32 cores, with its limits unchanged. No attempt was lost and no worker was suspected. Saved runs now [stay on their workers too](sealing.md), and the coordinator
[admits work by class](admission.md); we did not separate the two.

| run | a write after the kill, s | from the gate until the outputs were checked, s | longest stall, s | analysts' p99, s |
|---|---|---|---|---|
| 1, on a busy host | 1.37 | 22.0 | **31.6** | **22.6** |
| 2 | 0.72 | 15.9 | **7.0** | **4.5** |
| 3 | 0.84 | 22.1 | **10.1** | **7.2** |

The check has no limit on the last two columns, which are far beyond the night's guards. We suspect the driver, which competes with 1,000 nodes for the cores, but did not show it.
At 90bbd2f the same command, which `--night` alone now means, passed three times running again, with no attempt lost and no worker suspected. Compilers were running beside the first two.

| run | a write after the kill, s | from the gate until the outputs were checked, s | longest stall, s | analysts' p99, s |
|---|---|---|---|---|
| 1 | **2.37** | 39.2 | **16.5** | **7.7** |
| 2 | 1.44 | 40.4 | **15.7** | **7.2** |
| 3 | 0.36 | 14.0 | **4.8** | **3.1** |

At 36be254 the plain crowd passed once, with 3 duplicates among 6,000 tasks. Its idle coordinator used 0.11 to 0.12 cores, and its idle datanodes and workers at most 23 MiB and 7 threads.
