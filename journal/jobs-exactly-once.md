# How a job happens exactly once

## The problem

Tasks are other people's programs. They write anywhere in the filesystem, fail halfway, and get duplicates. The submitter, the
scheduler, any worker and the coordinator may each die at any step. Yet of a task's attempts exactly one may commit, and the
output must appear once and whole. Hadoop gets this by having the application master grant one attempt leave to rename its
files, which covers only the output folder and puts the master on every task's path.

The options below were weighed by reasoning, not built, except where a figure is given.

## The filesystem decides, and the scheduler only guesses

An attempt is one transaction, whose last step creates `won/map-00017`. A second attempt finds the name taken, or conflicts on
having seen it free. So the scheduler may be as wrong as it likes about who is alive: its mistakes cost a repeated task, never a
repeated commit. That is why it can give up on a worker after 1.2 s, and why tasks run on and commit while there is no scheduler.

A job runs for as long as its folder `active/ID` exists. Every attempt's commit walks through that folder, so removing it is at once
the job's end, the clean-up, and the fence against late attempts. We first thought of a "running" note that attempts would read.
That needs an answer from the coordinator before the commit can be sent; a path that must exist does not. A task that does not
itself call `pactfs` now sends one transaction request, its commit. The lease works alike: it is the folder `lease/TERM`, which a
takeover renames.

Attempts check for a winner before running (when they are not the first) and after failing. The second check is needed for
correctness of the *verdict*: a loser may fail because the winner's files are in its way, and must not count towards `max_attempts`.

## Whose rights?

A transaction has one user. The record of a job says who submitted it, so that user must not be able to change it. But
publication must have the submitter's rights, or a job could rename its output into any folder.

| option | why not, or why |
|---|---|
| The scheduler publishes as superuser, after checking permissions itself | A second implementation of permissions, racing with `chmod`. |
| Transactions that change user between steps | A new power in the coordinator, for one caller. |
| **Two transactions** | As the submitter: read the lease, rename `out`, make `work/published`. Then as the scheduler: record the status, remove the folder, delete the pin. |

Cancelling is the second transaction alone. It reads the absence of `work/published`, and publication reads the folder that it
removes, so exactly one wins. A scheduler that finds the mark merely finishes the tidying. A task can forge the mark or a "won"
record, but only of its own submitter's jobs, and it could as well have printed a wrong answer.

## What is not stored

- **The plan.** It is a function of the pinned snapshot, so a new scheduler makes it again.
- **Range split points.** Sampling the input is wrong, since the keys are what the map *prints*. A sampling stage would run users'
  commands twice, and letting the first map choose fails on input that is already sorted. So each map sorts its whole output and
  keeps sample keys in its "won" note. The points are a function of those notes, which never change.
- **Lease renewals.** The standby watches the holder over a connection, and writes a challenge only when that goes silent.
- **Every failure, at once.** The timeline is saved twice a second, so a scheduler's crash may forget a failure and grant a task one
  more attempt. An attempt that committed just before its worker died is shown as interrupted, and its successor as superseded.

## Ending processes

A process group misses a child that calls `setsid`, the parent-death signal misses grandchildren, and cgroups and process
namespaces need privileges. So each running command has a *warden*, a reused subreaper that kills its descendants when the command
exits or the worker's socket closes. The worker is a subreaper too, and kills what a killed warden leaves.

If both are killed at once, only the kernel is left. Commands inherit the reading end of a pipe that only their warden could write, and the kernel is
told to signal the command's process group when that pipe stirs, with SIGKILL in place of SIGIO. It needs no privilege, and one `fcntl` for each
command. A process that has left the group lives until a worker next starts in that folder and finds it by its environment. One that has also
changed its environment escapes, though its transaction can never commit.

## Timeouts and history

An outage used to count against a task's `timeout`, and so could fail a job. Leaving out all time spent waiting for the filesystem would never stop a
command that calls it in a loop, and asking the namenodes whether they are well would miss an outage of datanodes. So the timeout runs in steps of half
a second, and a step is not counted if a single wait lasted all through it: for a request, for the next input, or for output to be stored.

An ended job's name, status and logs are removed after 30 days. The name is what makes a repeated submission join its job, so this is the one place
where a clock could make a job run twice. The scheduler therefore reads the clock on both sides of a ten-minute sleep and believes the earlier.

## How we know

`crates/app/cli/tests/program/jobs/crashes.rs` kills each of the four parties at each of twelve steps, three of them with the commit
sent to paused namenodes. Sleeping cannot hit the gap between a commit and its report, so nodes have named *waypoints* at which
a test holds them. Every attempt leaves a uniquely named file outside the output, where a second commit would show.

Those tests passed at their first run on a working cluster, which proves little. On rereading, two did not test what they
claimed: a deposed scheduler's publication was stopped by the job's folder being gone, not by the lease, and no loser reached its
commit while its job still ran. We added tests for both, and then broke the code on purpose. With a loser committing without
its "won" record, two of them failed, as they should. With the lease left unread, the third still passed: it looked only for running
jobs, and the deposed scheduler had already run its job to the end. That showed a real fault. A scheduler cut off from the namenodes lost
its lease but kept its workers, so its successor had none. Now one that has not seen its lease for 3 s turns everybody away, and the test
looks for ended jobs too, and fails without either the lease or that rule.
