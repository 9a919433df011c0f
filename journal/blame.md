# Whose fault is a failed attempt, and when do we stop trying?

## The problem

Four bugs had one cause: each ending had one fixed culprit.

| what happened | whom we blamed | the result |
|---|---|---|
| A map's output did not fit on the scratch disk. | the worker | The task was retried for ever, and every worker was rested, for all users. |
| One worker of four lacked a program. | the task | That worker failed tasks at once, so it always had room, and took every retry. The job failed. |
| A worker's scratch disk hung. | nobody | Its heartbeats went on, and a stage's only task waited there for ever. |
| A task killed its worker. | the worker | The task went on to the next, and so to all of them. |

Twelve tasks that all conflicted also took 78 attempts, since every loser ran again at once.

**Why our checks missed these.** Every fault in the tests was planted by the test, on the side that the code expected. No task caused a
fault of its worker, and no worker was wrong for one job only. Each retry test checked that a job survives some faults, and none that
a job ends if the fault never does.

## Blame goes to whatever the trouble follows

One ending says little, so the scheduler now looks at several ([`setbacks.rs`](../crates/jobs/scheduler/src/policy/retries.rs),
[`standings.rs`](../crates/jobs/scheduler/src/policy/exclusions.rs), [`health.rs`](../crates/jobs/scheduler/src/fleet/health.rs)). Trouble that follows a task to
other workers is the task's. Trouble that one job meets on one worker rests that worker for that job. Only trouble of two users rests it
for everybody. The alternatives below were reasoned about, not built.

**Sorting errors on the worker** (is this `ENOSPC` the task's?) cannot be right. A disk is full because of this task, or because of its neighbour.

**Where a retry goes.** We first meant to let a retry return to the worker where it failed after a few seconds. With tasks of ten minutes
the other workers are busy for longer than any such wait, and the job fails as before. But a retry that only waits can wait an hour.
So it never returns while another worker exists, and after a second it may run in a spare slot there.

**Tasks that kill workers.** Failing a task after three lost workers would fail jobs in a rolling restart, which can follow one long task from
machine to machine. The two cases look alike, except that innocent workers come back. So after three the task is confined to those
three. It fails if none returns in 30 s, or after ten losses in all. Three details came from thinking the cases through:

- A task that *freezes* its worker gets a stand-in after 1.2 s, long before anybody is lost. Suspect workers therefore count among the three.
- A killer's neighbours are retried beside it, and would collect the same losses. From the second loss on, such tasks of different jobs never share a worker.
- We meant to count only attempts that had reported that they were running. A task can kill its worker before that report leaves, so all count. A second's
  wait after the second loss keeps a task from being passed along a rack that is dying.

The price: a job does fail if three different workers die for good under the same task. A job whose *every* task kills its worker still takes all
the workers that its first wave reaches.

The first version had a hang, found by rereading it. A confined task that had also met trouble on its returned worker waited for a better one, which it
was not allowed. A test now covers that.

**A hung disk.** A time limit on preparing the working folder would miss a disk that hangs later, and would interrupt everybody when all disks are slow.
Instead each worker rewrites one byte a second, and its heartbeat says how long that has been waiting. The scheduler compares workers, and treats
an outlier as it does a silent one, which can be undone. This costs an idle worker a seventh thread.

## A budget of conflicts

A stage of N tasks may lose N attempts to its own tasks, and one more for each commit. An attempt starts beside others only if the budget
could bear the loss of all of them. That gives 3N by construction, needs no state beyond the timeline, and does nothing when conflicts are
rare. Halving a window at each conflict would have slowed jobs that lose a few percent. Running twice-beaten tasks alone would have made a job
with ten independent groups ten times too serial. The budget's own weakness is that it is spent: twelve tasks that all conflict took 33 attempts, where 23 would do.

## Schedulers that deposed each other

A standby gave a holder four times as long to answer as its own one `mkdir` had taken. One lucky call was enough. It now waits for 24 of its own commits, or 80 if the holder is
alive and says that it is out of touch, and the lease has a client of its own. In a test that holds the holder's look for 7 s while the namenodes run a tenth of the time, the old rule
deposed it and the new one does not. A takeover from a holder that is cut off from the filesystem now takes about 1.4 s longer, by arithmetic. None of this has run on 500 machines.

## Seen

| reproduction | now |
|---|---|
| output too large for the scratch disk | The job fails after 23 attempts at its 4 tasks. Another user's job took 2.8 s before, and 2.8 s after 30 s of it. |
| a worker that lacks a program | The job is published. |
| a frozen scratch disk | All four jobs are published, and `status` names the worker. |
| twelve tasks that conflict | 33 attempts. |

Ten of the first eleven tests in `scheduler/tests/retries.rs` failed on the old code. The other checks that a broken worker still fails no job.
