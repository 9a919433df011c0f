# Towards 1,000 nodes and 24,000 long tasks

2,000 nodes and 24,000 tasks need over 60,000 process ids, and our machine has 32,768. So we began by reading, and by timing the scheduler's board alone. This size has since run [on 18 separate machines](#24000-long-tasks-on-separate-machines).

## What grows

**One user could have 20,000 transactions open**, so the last 4,000 tasks of one account would have been refused. It is now 40,000. Their memory [has a bound of its own](open-transactions.md).

**The search for stragglers** went through every live attempt at every tick of 50 ms. We gave a board 40 jobs and 24 attempts on each worker, with no sockets, on a busy machine:

| workers | attempts | slots free | median tick, ms | longest |
|---|---|---|---|---|
| 250 | busy | none | 0.2 | 11 |
| 250 | asleep | none | 1.5 | 29 |
| 1,000 | busy | none | 0.9 | 12 |
| 1,000 | busy | 4 each | 7.0 | 56 |
| 1,000 | asleep | none | 7.7 | 93 |
| 1,000 | asleep | 4 each | 14.6 | 342 |

The search now runs once in so many ticks that it averages 4,096 attempts a tick. At 24,000 that is a sixth as often, and a duplicate starts up to 0.25 s later. We did not time it again.
Enrolling 1,000 workers took 8 ms at most, placing 24,000 tasks 0.13 s, and ending them 0.23 s.

Two more grow, by reading, and are left. The table of datanodes is indexed anew, whole, when one of them changes. Each duplicate of a sleeper that gets no free slot looks at every worker.

## Questions for separate machines

Each is one run of `pactfs bench night --cluster keys/client.toml --spread`, with these flags. [The last runs](five-hundred-nodes.md) have the figures to compare with.

| question | flags |
|---|---|
| Does each of 500 nodes do 70% of its work, where no tunnel limits the coordinator's packets? | `--scale 15.6` |
| Do the guards hold for 6,000 long tasks while the coordinator and a rack are lost? | `--troubled --hold 'sleep 31' --start-at SECOND` |
| How long do 1,000 workers take to dial a new coordinator and replay, with cores of their own? | the same, with `--scale 4` and 24 slots |
| Do resting connections and spread runs shorten the night on 494 machines? | `--scale 15.44` |
| Can 494 machines read one cold reference of 64 MiB blocks, in every map of a night? | `--hold 'pactfs cat /ref ...'` |

## 24,000 long tasks, on separate machines

**The question:** with 1,000 datanodes and 1,000 workers, do 24,000 open transactions last through a failover while a night runs beside them, and what does that cost the coordinator, the scheduler and the night's guards?
One machine cannot tell: [its run](runs/beside-the-peers.md#a-thousand-datanodes-and-a-thousand-workers) had process ids for only 2,000 tasks, and its stall may have come from sharing 32 cores.

**Every output was right, and three failovers cost no long task. But every night broke guards, and tasks that all ended at once lost attempts.**

We ran a release build of `315db454` on 18 virtual machines. Twelve had 8 cores, one disk and 83 or 84 datanodes and workers each, with 26 slots and `--threads 2`. Three namenodes had 8 cores each, two schedulers 4, and the benchmark 8.
Traffic goes through tunnels that use those cores, and speeds vary between runs. Blocks were 1 MiB.
One user ran 40 jobs of 600 maps, with `duplicates = false`. Each map wrote 16 KiB in its transaction, waited for a file lock, and wrote a second file. We compared every byte. The script is not in the repository.

| round | failovers while they waited | how they ended | from the gate until published, s | attempts | interrupted | workers suspected; given up |
|---|---|---|---|---|---|---|
| 1 | 2 | all at once | 63 | **24,574** | **52** | 33; **3** |
| 2 | 1 | evenly over 120 s | 121 | 24,000 | 0 | 0; 0 |
| 3 | 0 | all at once | 46 | **24,107** | **1** | 5; 0 |

The last column counts from the gate's opening. Until then each task of rounds 1 and 2 had started once. All 24,000 were open 7 to 10 s after submission. At the end `fsck` found 436,035 copies sound.

Each night is one run of `bench night --spread`, of 6,000 tasks. The coordinator was killed 5 s in. No night had a failed or interrupted attempt.

| seed | beside | killed | seconds | a write after the kill, s | longest stall, s | commit p99, ms | analysts' p99, s | small jobs' p99, s |
|---|---|---|---|---|---|---|---|---|
| guard | | | | | 2 | 250 if quiet | 0.1 | 5 |
| 4811 | round 1 | no | 17.0 | | **8.5** | 34 | **3.6** | **5.1** |
| 4812 | round 1 | yes | 12.0 | 0.36 | **4.3** | 357 | **1.9** | 4.7 |
| 4813 | round 1 | yes | 13.7 | 0.32 | **4.9** | 269 | **2.2** | **5.8** |
| 4814 | nothing | no | 16.5 | | **6.6** | 33 | **2.9** | 3.4 |
| 4815 | round 2 | yes | 16.1 | 0.24 | **6.3** | 166 | **4.0** | 4.0 |

The new coordinator had 24,000 transactions open again 1.5 to 2.7 s after the kill, counting the night's. We did not time the orphans.

| | idle | 24,000 waiting | a night beside them | all end at once | peak MiB |
|---|---|---|---|---|---|
| the coordinator's cores | 0.2 | 0.5 to 1.0 | 1.8 to 2.1 | 1.7, 2.6 | 1,142 |
| the scheduler's cores | 0.4 | 0.5 | 0.6 | 0.5 | 471 |

### What went wrong

The night stalls as long with no long tasks and no failover, so those are not the cause. The three storage machines that we sampled in a night were 2 to 6% idle, and hundreds of healthy datanodes were taken to be down for a moment.

In round 3 the two that we sampled were under 1% idle, with **about 100,000 TCP sockets each**. Workers' executors took 3.4 to 5.2 of the 8 cores, and datanodes up to 2.2.
We suspect the handshakes: each worker's small blocks go to datanodes all over the cluster, so it dials anew for most copies. We took no profile. A real machine would have one worker's share of that, and not 83.
Starved workers enrolled again, about 900 times in round 1 and 700 in round 3. Tasks of silent workers were started elsewhere, as they are even without duplicates, and some attempts were superseded after 35 to 40 s spent committing.
In round 1 the jobs' counters gave 52 interrupted attempts, but their timelines gave 1, with 586 superseded and only 23,987 committed.

## Thirteen tasks with no winner

The logs were gone, so we cannot say which cause took which of the 13. By reading we found four, with one root: **a "won" record does not name its attempt, and a loser may report the win first.**
The winner commits on a starved worker. Its stand-in reads the record and says that it was beaten. Then:

| what happened to the winner | its line said | now |
|---|---|---|
| The scheduler stopped it as needless. Its worker obeyed, and never read the commit's answer. | superseded: another attempt won | A stop waits for a commit that is under way. It never could undo one. |
| Its task was the last, so the job ended. | superseded: its job ended | The job waits up to 2 s for the report, unless the worker is suspect. |
| Its worker was given up, or died. | interrupted | It is named by elimination, as is one that the job did not wait for. |
| Its worker could not learn the outcome, or lost its executor. | interrupted | The same. |

[Elimination](../crates/jobs/scheduler/src/progress/winners.rs) names an attempt only if all of the task's others are known to have lost. None of the four made a loser's line say "committed", or touched an output.

**The 52 and the 1.** A worker that is given up has its attempts counted as interrupted. If it comes back, their true ends replace those lines, and the counter stays. Three workers of 26 slots could account for the other 51.
We kept that, and documented it: fault tests assert that the counter is 0, and would no longer notice a worker that was given up by mistake.
But such an attempt was also added twice to the slot time, the waiting time and the counts of local and duplicate attempts, and stayed in the waste. Its first line is now subtracted.

The simulator now checks published jobs' timelines against the executions that took effect, except for maps that feed reduces. It lets a winner's line be missing or in doubt, but not say that it lost.

| program | seeds with `--jobs` | failed |
|---|---|---|
| as it was | 300 | 8 |
| the first mend | 1,800 | 1 |
| now | 3,000 | 0 |

The first mend remembered only in memory which lines were guesses. In seed 1752 a job fell back, closing a paused winner, and its scheduler died. The next one took that line for final, and dropped the worker's report. Now the line itself tells, by its reason.
Three tests with real processes hold a winner just after its commit, and pause or kill its worker. All three failed on the old program.

**What is left.** A task shows no winner if two of its attempts end unheard. Nor does it if one does, in a job that has changed scheduler, fallen back or been resumed, since the scheduler may not know every attempt.
The attempt's id in the record would settle both, and replace elimination. That changes a stored format and the wire, so it waits for the next one.
We rejected waiting for a suspect's report: one frozen machine would hold finished jobs up for 30 s.

### Why starved workers enrolled again

A worker enrols again whenever one poll or report takes over 1.2 s. The scheduler holds a poll for 0.3 s, so 0.9 s of delay can be enough. 900 enrolments are less than one for each worker.
On one machine, five pauses of a worker for 0.7 s caused none, and five of 1.5 s caused three. Enrolling keeps every attempt, so we changed nothing.

By reading, a busy worker's committing attempt is lost only if a rival commits first, if its session goes unrenewed for 40 s, or if storing and committing outlast the worker's `--timeout`. Being given up does not abort it.
An attempt whose worker we paused for 33 s was given up, and still committed. Its stand-in ran on until then: stand-ins are called off when a suspect speaks, but not when a worker that was given up returns.

Naming the winner costs the troubled night nothing that we can measure. Alternately on a quiet machine, `895322c1` took 9.4, 9.7, 10.6, 10.3 and 9.7 s, and `b1b5e2c7` took 9.5, 9.8, 9.5, 10.0 and 10.4 s. The later one has other mends too.
