# The night on 500 storage nodes

## The problem

At 4ea1618, 500 machines did a quarter to a third of the work each that 8 did, and commits queued for seconds. [Sealing](sealing.md), [relays](relays.md),
[copysets](copysets.md) and [admission](admission.md) were built for that, but had run on 128 machines at most.

## What we ran on

**We could not get 500 machines**, on two days. We got 250 of two cores, and ran two datanodes and two workers on each, under host names of their own. So the
coordinator and the scheduler had 500 of each to serve, and each pair had one core, as before. But each machine's tunnel and disk served two, and the test
network delays first packets only above 256 machines, so this is an easier network than 4ea1618 had. The figures for 128 and 8 are for 64 and 4 of the same machines.

Three namenodes had 8 cores each, the schedulers 4, and the benchmark 8. There were 16 racks and 1 MiB blocks. Faults were set off by the clock. A lost rack is 15 machines
whose 30 datanodes and 30 workers were frozen for good. Every output of every night was checked, and was right. The last three builds also printed each slow request of the analysts.

## The same work for each node

Quiet nights, with 2 slots on each worker unless it says otherwise.

| nodes | commit | tasks | seconds | commit p99, ms | longest stall, s | analysts' p99, ms | small jobs' p99, s | sequencer busy |
|---|---|---|---|---|---|---|---|---|
| 8 | 4e9bdba | 1,506 | 8.4, 9.0, 9.9 | 9, 16, 12 | 0.07 | 39, 36, 37 | 0.5 | 2 to 3% |
| 128 | 4e9bdba | 23,976 | 13.5, 11.8, 15.3 | 26, 16, 17 | 0.10 | 46, 47, 57 | 0.8 | 15 to 16% |
| 500 | e9bd3a6 | 93,482 | 24.1 | 295 | 0.53 | 140 | 1.8 | 41% |
| 500 | 4e9bdba | | 21.7 | 296 | 0.59 | 164 | 2.2 | 59% |
| 500 | 4428ee7 with 70fbce1 | | **20.4** | 227 | 0.42 | 127 | 1.6 | 52% |
| 500, 12 slots | ba668b3, another seed | | 21.4 | 336 | 0.56 | 161 | 2.0 | 37% |
| 500, 12 slots | 4428ee7 with 70fbce1 | | 18.7 | 287 | 0.57 | 163 | 1.9 | 51% |
| 500, troubled, a rack lost | e9bd3a6 | | 27.2 | 608 | 0.99 | 399 | 2.1 | |
| 500, troubled, a rack lost | 4428ee7 with 70fbce1 | | **24.9** | 547 | 0.74 | 250 | 1.9 | |

By medians each node did 67% of its work at 128 and 44% at 500. **The goals of 90% and 75% are missed.** The earlier figures were 79%, and 25 to 33%, on other machines.

Six times the slots now make the night shorter, where they had made it 1.6 to 2.1 times as long. No node was marked down, given up or deposed in the last such night, and no map was recomputed.
It did start 1,544 duplicates, for 1.7% of the tasks, and 9 datanodes and 12 workers were called sick for a while. These virtual machines do differ, so some of those may have been.
The coordinator took at most 1.4 GiB of memory, and the scheduler 289 MiB.

## The customer's 6,000 tasks

| | commit | seconds | commit p99, ms | longest stall, s | analysts' p99, ms | small jobs' p99, s |
|---|---|---|---|---|---|---|
| guard | | | 250, if quiet | 2 | 100 | 5 |
| each map held for 31 s, 12 slots, quiet | 4e9bdba | 33.3 | 54 | 0.19 | 55 | 0.46 |
| the same, with the faults of nodes and a rack lost | 4e9bdba | 56.0 | 93 | 0.61 | 79 | 0.38 |
| short, quiet | e9bd3a6 | 2.6, 2.1, 1.8, 1.9 | 118, 248, 90, 109 | 0.40 | **114, 169**, 84, **151** | 1.1 |
| short, quiet, 12 slots | ba668b3 | 2.1, 1.8, 1.7 | 98, 187, 248 | 0.35 | **116, 167, 119** | 0.8 |
| short, quiet | 4e9bdba | 3.0, 1.8, 1.9 | 184, 131, 60 | 0.30 | **129, 138**, 63 | 1.4 |
| short, quiet | 4428ee7 with 70fbce1 | 1.9, 2.3, 1.9, 2.0 | 42, 36, 118, 55 | 0.19 | 89, 58, **133**, 87 | 0.8 |
| short, troubled, a rack lost | 4e9bdba | 4.2 | 556 | 0.73 | **372** | 1.9 |

Held tasks hold every guard. The benchmark does not combine held maps with attempts that fail or sleep, so that night had only the faults of nodes. Its 56 s are the 21 s until the rack froze, and
one more task's length. **Short tasks miss the analysts' guard.** The troubled night of 4 s contains a failover, during which their requests waited for up to 0.4 s, so a tenth of all its requests met that.

**Repair.** With 100 GiB stored, a lost rack left 18,500 blocks short of a copy (4e9bdba). All had been made again 37 s after it was marked down, of which 30 s are the grace. A night's 78 GiB of input
were being written meanwhile. A second time, on the last build, it took 41 s, while a night's own data was being removed and the next one's written.

## What holds it back

1. **Patch tasks wait for the network.** Each makes 32 reads in turn, and each read is a locate and then a fetch, often from a datanode that must be dialled first. One holds its slot for about 200 ms at 8 nodes,
   300 to 480 at 128 and 630 at 500, and uses 11 ms of CPU. Alone they took 10.6 s at 500. The jobs that shuffle, alone, ran 61,526 tasks in 10.3 s, with the sequencer 12% busy.
2. **The coordinator's tunnel.** We timed how long a closed port takes to refuse, which involves none of our code. The coordinator's machine answered in 2 ms when idle. At 45,000 packets a second its median
   rose to 17 to 28 ms and its worst to 157, while the other namenodes' median stayed under 8. The analysts' slow seconds were mostly those seconds. A stat crosses that tunnel four times, since the arbiter confirms it.
3. **The storage machines' hosts.** Under load the one that we watched lost 4 to 20% of its processors to other tenants, and a tenth went to its tunnel.

A machine's two workers together had connections to 170 to 220 other workers and some 400 datanodes. So relays and crews do bound the first, and **nothing bounds the second** for tasks that read at random.

## What the runs found

- **Readers ignored the coordinator's word that a datanode was down.** It put live holders first, and the reader picked one at random. With a rack frozen, 6% of the analysts' reads waited about 80 ms for a hedge,
  for the 30 s until repair. The answer now names the holders that are down (70fbce1).
- **Each client fetched the list of all datanodes every 10 s**, which grows as clients times datanodes. A long list is now kept for longer (70fbce1). We did not time this by itself.
- **One slow fsync made a datanode sick.** 24 were called so in the first nights. 368fb20 asks for more than one.

## Wrong guesses

We expected the sequencer to be the limit again. It is half busy, by time on the clock, on a machine that also lost processors to its host.
We expected [deferred steps](hot-files.md) to halve the scatter tasks' time, and it fell from 395 to 257 ms, but the patch tasks' then rose from 518 to 628.

## What we would try next

All of this is reasoned. Send a transaction's first write tickets with its first answer. Give a task that reads one file at random its whole block map, where that is small, so that a read is one trip. Have each
client keep a connection to the namenode that would take over, so that a failover needs no handshakes. A patch costs the sequencer 0.34 ms, where a map that shuffles costs 0.02, so validate patches in parallel by file if it stays over half busy on real machines.
