# Review: a hostile user and a careless one

An independent review of the program at 1aa2e7b, just after the known bugs were mended and `data`, `outputs`, `resume` and the sealed shuffle were
built. It read the new code, and attacked local clusters as ordinary users whose tasks ran under accounts. Each mend has a test that failed
without it, except where this says otherwise.

## What a hostile user could do

| attack | effect | mend |
|---|---|---|
| A task moves a shared tree, which holds another's private folder, into its job's folder. | The scheduler removed it, with an administrator's rights. `rm -r` had been refused. | Moving a tree there needs the right to remove it, and the folder cannot be opened to others. |
| A job's attempts fail with 8 KiB on stderr, 3,000 times. | Its timeline went through the namenodes' reserve, on disks of 128 MiB. No scheduler answered any more. | Timelines and new jobs are charged like a user's commits. Lines that find no room are dropped. |
| A task leaves `published` as a link to itself. | The job could not be retired or cancelled, even by an administrator, and kept its snapshot. | The mark is read only if it is a folder. |
| The folder of "won" records is replaced by a link. | The scheduler listed a folder that the user could not. Another job's records hold keys of its data and names of its files. Getting those out was reasoned, not tried. | The folder is checked in the request that lists it. |
| One record of 90 KiB is linked under 1,000 tasks' names. | The next scheduler took 108 MiB more, and a job may have a million tasks. | Records are read by page, each path is kept once, and paths and samples have a bound. |
| Very many tasks of a `keep_going` job fail loudly. | The scheduler kept up to 24 KiB for each. | It keeps one reason. A successor reads back 4 MiB of text at most; that bound has no test. |
| A map prints without end. | Its sort spilled to the worker's disk, outside `--task-scratch`. | That limit covers it. |

**Why we missed these.** The first five have one cause. We had asked what a user can do *to the scheduler's records*, and had shut them away. We had
not asked what the scheduler, which passes every check, does *to the user's folder*. Each new rule, such as who may remove a tree or use the reserve,
was tested against users and exempted the scheduler, which then acted on a user's behalf. For each exemption, ask who decides what it is used for.

## What a careless user got, with exit status 0

| what they did | what they got | now |
|---|---|---|
| Put the output inside the input folder, with `replace = true`, and ran it again. | 11 lines counted, of 10: the job read its own earlier output. | It fails, unless `input` names that output. |
| Left `ln -s $PWD/a b` or a link into `$PACTFS_DATA` among `outputs`. | A published link to a worker's folder that was gone. | The attempt fails, and says why. |
| Used a sample sheet whose lines end in a carriage return alone. | One task for all samples. | It is refused. |
| Used one that begins with a byte order mark. | An invisible prefix on the first sample. | The mark is dropped. |
| Read, through `data`, a link with more `..` than the path is deep. | The worker's own `/etc/passwd`. | It stays within the view. |
| Wrote the spec with Windows line endings. | `set -e` had no effect, as bash saw a carriage return after it. Our one try then failed for another such line. | They are converted. |

Our tests' specs and sheets were all written by programs, and each job ran once.

## What held

- A pipeline of gzip, a named pipe, minimap2, `tee >(...)`, samtools, make, bcftools, `xargs -P` and tar, on samples named `a b`, `o'x`, `-n`, `é*` and
  `$(id)`, gave the same bytes as on local files. An earlier run of it met Ctrl-C, the death of a worker and of the scheduler, and a missing sample, and failed only for that.
- Joining a published job noticed a removed or renamed output, an appended reference, and a swapped folder. Resuming was refused after a link was pointed elsewhere.
- Truncated gzip, BGZF and FASTQ, garbage between gzip members, xz and UTF-16 all failed with a message.
- A task could not enter another's `data`, read keys, unmount anything, or reach its warden. Nobody could read or delete another's job snapshot.
- Removing a tree of about 260,000 folders, each of which had to be read, held up another user's commits for at most 82 ms. That was on a busy machine, where
  they took up to 84 ms without it.

## Exactly once

Reading found no order of faults that gives a wrong answer. So the review added [a model test](../../crates/jobs/scheduler/src/tests/interleavings.rs): the real board
among models of the workers and the filesystem, with maps that print something else each time, and with deaths, freezes, takeovers and duplicates in random
orders. 200,000 seeds gave no wrong answer, no panic and no job that never ended. Of three planted bugs, two broke its checks. The third, which took any copy of a run
for the right one, failed it only because jobs stopped falling back. It does not run the real worker or ledger, and its deposed schedulers do nothing.

## The reproductions that speak the wire format

Two no longer did. With their requests brought up to date, the nested spec is refused with a message, and a ticket for one byte gives zeros for the rest of its block.
The repository's test of tickets is stricter than that reproduction. Its test of nesting at first gave the same text only to the parser; a later one sends it to a running scheduler.

## Left as it is

- **A task can still make its worker large.** Its connections may take about 1.7 GiB, and that budget is for each task, not for the worker. The names that it looks up in `data`
  are bounded only by the kernel's cache. Both are from reading. *Later:* a task is now sure of only about 300 MiB, and the rest comes from a pool of 2 GiB for the worker.
  A task that finds the pool empty goes on one request at a time, so that one who hoards it cannot stop the others. At first [he could stop a pipeline](night-speed.md).
- **A scheduler's memory still grows with attempts**, by a few hundred bytes each, and the bounds on records are for each job, of which a user may have 1,000. From reading.
- **Listings through `data` are not recorded**, so a job that globs its lanes is "up to date" after a new lane arrives. Recording them would refuse the commonest resume,
  after a missing sample is added to the same folder. The reference now says so. *Later:* they are recorded. Resuming ignores them, and joining warns but does not refuse, since most
  changes to a listed folder, such as the removal of an unrelated file, matter to no task.
- A link such as `dir/../../..`, with `..` after a name, can still lead out of `data`, to what the task's account may read anyway.
- A public file of `data` is one node for all users, so one user's `flock` on it would hold up another's. From reading.
- Ctrl-C on `job run` ends only the waiting, and prints nothing. Its help now says so.
- `pactfs put - PATH <&-` stores an empty file, since a closed stdin reads as `/dev/null`.
- The test that fills the namenodes' disks with notes takes 56 s, nearly all of it asleep. Its timing was not changed.
