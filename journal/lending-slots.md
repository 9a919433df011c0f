# Where the night's seconds go, and lending the slots of tasks that wait

## The problem

The troubled night took about four times its tasks' own CPU seconds over the cores, and we wanted it 1.4 times as fast as 4ea1618.
We did not know whether the processors, the slots, the disk or the faults set its length.

## The account

`scripts/night-account` reads the kernel's counters each second while a night runs. This is one troubled night, seed 7, with the code
of 60178eb, on an idle virtual machine with 32 AMD EPYC processors. It took 9.95 s, which is 318 core-seconds.

| | core-seconds |
|---|---|
| tasks' own processes | 85 |
| workers | 90 |
| datanodes | 28 |
| namenodes | 16 |
| the benchmark and its analysts, wardens, schedulers | 6, 5, 3 |
| the kernel's own threads, and whatever else the script does not name | 10 |
| idle | 73 |

- **The processors are the limit.** They were busy for 243 core-seconds, half of that in the kernel. With none idle the night would take 7.6 s.
- **Not the disk.** The night wrote 4.2 GB. With the cluster on tmpfs it took 9.5 s.
- **Not the tail.** Between 6 and 9 processors were idle in every second, and the last second was no worse than the others.
- **Not the faults of nodes.** The seconds in which a namenode was paused or killed were as busy as their neighbours. One or two more processors
  idled while a worker was down. Failed, duplicate and recomputed attempts were 7% of all attempts.
- **The idle quarter is in tasks that wait.** Patch attempts were open for 157 s and used 12 s of CPU; scatter attempts were open for 95 s and used 19.
  Together that is two thirds of the time that attempts were open.

A profile on another machine divides the workers' share: sorting and merging 29%, system calls 24%, copying memory 8%, compression 7%, page faults 4%. No function
has over 5% of the whole night.

Tasks' processes have become dearer since 4ea1618, because the program is loaded at a random address again. Starting one of the night's task programs took 207 page
faults and 1.6 ms, and now takes 347 and 2.1 ms (means of 30, on a busy machine). The loader's relocations are 165 of the faults. That stays: it is the price of a
protection, and users' tasks seldom start the whole program. The C math library had also crept back in, by way of one `powf` that the optimiser turned into `exp2`. It is out again.

## Lending

We had [twice](starting-a-task.md) [declined](waiting-for-a-core.md) to lend a waiting task's slot, because `--slots` promises a number of tasks at once. What changed our
mind was a night on 128 machines, which ended with a third to a half of the processors idle while patch tasks held the slots.

In a trial build, a worker charged each attempt only the part of a slot for which its stage's last tasks had not been waiting. One night each, in this order, on the same machine as above:

| | on disk, s | idle, core-seconds | on tmpfs, s | idle, core-seconds |
|---|---|---|---|---|
| no lending | 9.95 | 73 | 9.52 | 65 |
| a quarter of a slot at least; up to twice the slots | **9.45** | 53 | **8.62** | 44 |
| an eighth at least; up to three times the slots | 9.73 | 58 | 8.89 | 49 |
| that, with huge pages for every node and no memory returned | | | 8.91 | 48 |

The trial was a set of switches, and was never on main. We had expected lending to fill the idle quarter, and it filled a third of it. A patch attempt grew longer, from 150 ms to
220, as more of them ran. Lending more did not help.

**What we kept** (e68d859) decides in the scheduler, since a worker with two slots and tasks of 300 ms is handed nothing ahead, and so would have nobody to lend to.
It lends whole slots, each once at most, and a worker's attempts stay within twice its slots, which spare slots allowed already.
The rule looks only at a stage's finished tasks.

Two other rules were reasoned about, and not built.

- **Lend while a request is outstanding.** The loan cannot be called in. Either the answer waits for a slot, perhaps behind a task of an hour, or two such tasks share a core from
  then on. And every slot would be lent during a failover.
- **Lend by CPU used.** That needs no new measurement. But it would also run more tasks that sleep, or that wait for somebody's database, and there `--slots` may be the only limit.

Tasks of over 2 s never lend, so a night of real programs is scheduled as before. On one worker of two slots, a job that read a file through `pactfs cat` ran four tasks at once, and one that slept ran two.

## Against 4ea1618

**The goal of 1.4 times was missed, and the night is no faster than it was.** Troubled nights on seed 7, alternately after one of each to warm up, on another
idle machine of the same kind. The second program is a176cd2, with a switch in its allocator that was left on.

| | 4ea1618 | a176cd2 |
|---|---|---|
| seconds | 10.32, 10.43, 10.62 | 10.05, 10.29, 10.77 |
| processors busy, core-seconds | 271, 272, 267 | 265, 273, 282 |
| idle | 61, 61, 71 | 56, 55, 62 |
| tasks' own processes | 83, 84, 83 | 91, 93, 96 |
| workers | 104, 108, 104 | 100, 104, 110 |
| datanodes | 35, 36, 35 | 30, 31, 32 |
| namenodes | 23, 22, 22 | 16, 16, 16 |
| wardens | 3, 3, 3 | 7, 7, 7 |
| longest write stall, s | 0.61, 0.62, 0.62 | 0.63, 0.63, 0.61 |
| analysts' p99, ms | 38, 38, 30 | 34, 37, 36 |

What the namenodes and datanodes have saved, tasks and wardens now spend. Before lending, aee1fea had been 5 to 10% slower than 4ea1618 in a sitting of its own.
The kept form of lending was not timed against its absence, nor on many machines. To reach the goal a night may use at most 240 core-seconds, with no processor idle.
We found no one change that saves over 4%.

## Lending was taken out

e68d859 has it, and 36be254 removes it. `--slots` promises how many tasks run at once, and lending doubled that for the sake of tasks under 2 s, which the customer's are not.
Without it, alternately on seed 7, the troubled night took 10.4, 10.0 and 10.6 s against 10.7, 9.6 and 9.6 at 4ea1618. So its gain on one machine is a few percent at most. On [128 machines](relays.md#what-was-measured) it may have been a tenth, but those grew slower between the runs.
