# Batch scripts in the scheduler: storing, starting once, fencing

## The problem

Workflow engines submit one Slurm job for each step. A map/reduce job costs a pinned snapshot, a tree of folders and several commits, and a user may have 1,000. Scripts must be
100,000 in the queue and a million a day. They also write outside any transaction of their own, so the rule that makes tasks safe, that only one attempt commits, does not help. A script that starts twice, or
writes after its replacement has begun, damages its results.

Only the chosen options were built. The others were rejected by the arguments given, and have no figures.

## Fencing

| option | verdict |
|---|---|
| End the run's session. | The scheduler does not know the session, and a worker that wakes opens another. |
| A pinned snapshot for each run, as for jobs. | A script of hours would keep every overwritten block in the cluster. |
| An epoch for each worker. | One row for a machine, but it cannot end one run, nor say whose rights the worker has. |
| Have each of the run's transactions read a marker. | It rests on every client path remembering to. |
| **A folder for each running script, which the coordinator looks for.** | Chosen. Its rows are bounded by the slots, the warrant's wire format is unchanged, and it comes and goes in the commit that records the start or the end. |

A job's warrant is checked when a request arrives. That is too early here: a commit can then wait behind a file's lease while the run's end commits. So the sequencer looks again, at rows that include the batches in flight.

An atomic run makes a file in its folder. The commit of its end reads that name, so a run that committed and was then lost is `COMPLETED`, and one that had not can no longer commit.

## Starting once

A start commits before the worker hears of it, and names one process of that worker. After a failover, that process lists the run or never got it, so the order can be sent again. We first thought of
requeuing such a run. That is unsafe for `--no-requeue`: an enrolment can be an old, hedged copy that arrives late. Sending again is safe, since nobody polls a stale enrolment.

## Storage

| option | verdict |
|---|---|
| A note for each script. | 30 million files after a month. |
| One appended file for all events. | The first design. Each append is a block, with more rows than a note has. Every start would wait for datanodes' disks, and nobody could cancel the script that had filled them. |
| **A note for each batch of events; bodies, checkpoints and history in files.** | Chosen. A checkpoint removes the notes after about 1,000 batches, and one more for each 32 scripts in memory. |

One batch is under way at a time, and the table changes only once it has committed. That costs a script two commits before it starts, where applying events early would cost one. In return there is
no state to take back, and replaying is the same code. A slot is freed when its end is reported, so that end and the next start share a commit.

Submissions still need datanodes. If those refuse, the batch is tried again without them, under the same name, so only one version of it can commit.

## Cost

1,000 scripts that echo a word to a log, on 16 slots, with all nodes on one machine of 32 cores whose load average was 60 to 70 from other work. One run each, so read the CPU times and not the rates.

| load | scripts/s | CPU ms for each: scheduler | namenodes | datanodes | workers | `sbatch` |
|---|---|---|---|---|---|---|
| one array | 453 | 0.6 | 4.7 | 1.2 | 6.7 | |
| 8 submitters | 396 | 1.5 | 5.1 | 1.7 | 6.8 | 6.2 |
| the same, held | 578 | 1.2 | 1.5 | 0.7 | | 5.7 |

At a load average of 88, a build with debug assertions passed 163 and 177 a second, and started one in 59 and 51 ms. The scheduler is under a tenth of the cost, so we left it. `sbatch --version` alone takes 3.5 ms.
Each command asks the roster's first scheduler first, and so waits 0.4 s while that machine is silent.

## What the checks found

- The simulator (`--batch`) failed 10 of 192 seeds at first: `sbatch` said that no scheduler could have taken the script, and it ran. Its network repeats frames, so a request that a standby refused can arrive again once that is active.
  Such a call now ends as unknown, and 1,000 seeds pass.
- Reading the placing code showed that quick tasks, which are sent ahead to wait for a slot, would keep a script from ever seeing one free. A script now reserves the worker then.
- Planted mistakes: no look in the sequencer was found at seed 55, sending a run to a restarted worker at seed 1, and ignoring an atomic run's record at seed 0.
  A checkpoint that forgets nonces was missed in a minute of seeds, so a unit test covers that.

The simulator's workers are models of the protocol. The real worker's part is covered only by the program's tests.
