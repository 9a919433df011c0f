# Queues, preemption and counted resources

## The problem

The scheduler shared slots equally between users, and knew nothing else. A clinical sample waited behind hours of research, whoever had filled the cluster all week was
as needy as a newcomer, and two tasks could get one GPU. Batch scripts need the same rules, so they are written once, over a *claimant*: a job, or a line of like scripts.

## Shares

The sorted line of users and jobs gained a level above it, so choosing a task still scans nothing. A full queue is passed over whole.

Recent use could have replaced the present share, as in Slurm. Then a newcomer gets everything until the averages meet, and tasks of hours keep it for longer still.
We add half of the average to what is held now, so of two users the heavy one keeps at least a quarter. It is counted in whole slots and has a half-life of six hours, so a short night is
ordered as before. It is not stored, since losing it only makes shares equal again.

## Preemption

| option | verdict |
|---|---|
| Preempt whenever a bid fails | Each report from a worker would search all that runs. |
| Remember which task each victim was stopped for | More state to mend when jobs end or workers go. |
| **Plan afresh four times a second, counting room that is already being freed** | Chosen. It costs nothing unless a queue that preempts is waiting while a lower one runs. |

A wide task's victims end one at a time. If each core were offered as it came free, the lower queue could take it back and be preempted again. So a worker is offered to nobody until its last victim has gone.

## Three mistakes

- A worker whose slots turn over is sent tasks ahead, to wait there. With two workers, both of a higher queue's tasks went to one, and the other's free slot went to a lower queue,
  for hours. The scripted tests had passed, and a cluster of real processes showed it. Now nothing is sent ahead while there is work of more than one priority. Tiny tasks then pay a round trip
  each, which was not measured. A night in one priority is unchanged.
- A job never reserved a worker on which it ran already. So wide tasks of a higher queue got one place on each worker, and narrow ones of a lower queue kept the rest.
- A worker that enrolled again kept its count of cores, but not of GPUs or victims. It was found when scripts were added.

## GPUs

If the scheduler chose the numbers, they would have to travel in every report and handover, and an attempt is reported as stopped before its processes have gone. So the scheduler
only counts, and the worker locks a file for each number, until the supervisor has seen the last process go. A wrong count then costs a returned attempt, and never a shared GPU.

## What it costs

`cost_of_choosing_a_task`, in the dev profile on a busy machine, with the old and the new program side by side three times. All jobs are in one queue, and the new program schedules scripts too.

| workers, jobs | µs for each task, before | after | ms for a tick, before | after |
|---|---|---|---|---|
| 8, 8 | 4.8, 5.2, 5.3 | 5.3, 5.5, 5.9 | 0.01, 0.01, 0.02 | 0.02, 0.02, 0.02 |
| 500, 1 | 5.8, 6.0, 6.9 | 6.4, 7.0, 7.7 | 0.3, 0.4, 0.6 | 0.4, 0.5, 0.7 |
| 500, 1,000 | 12, 13, 17 | 12, 13, 18 | 1.1, 1.4, 2.1 | 1.5, 1.6, 2.7 |
| 500, 1,000 of up to 8 cores | 14, 15, 16 | 13, 16, 17 | 2.5, 2.6, 2.7 | 2.0, 3.3, 3.4 |

That is about a microsecond a task, or 6 ms of a night. At first every tick worked out why each job waits, which doubled a tick with 1,000 jobs: 3.4, 4.7 and 6.5 ms
against 2.1, 2.5 and 3.3 in that run. It is now done four times a second.
