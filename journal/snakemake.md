# Running an unmodified Snakefile, with atomic outputs

## The problem

A centre will not rewrite its pipelines. Snakemake's executor plugins run each job by starting Snakemake again on a worker, and that process reads and
writes a good deal besides its rule's files. An earlier trial wrapped it in a transaction, and 12 of 12 jobs failed, on Snakemake's markers and listings. Wrapping
only the rule's command passed 25 of 25, but a `run:` rule has no command: it is Python inside that process.

## The options

| | |
|---|---|
| Wrap only the command, and refuse `run:` rules | Not built. It refuses ordinary Snakefiles, and a command that lists a folder still conflicts |
| The whole job in a mounted transaction, with `.snakemake` on the local disk | Tried by hand, below |
| A kind of transaction whose listings are not validated | Reasoned, not built. `os.walk` also looks up names, which guard the tree's structure, and so must be validated |
| **An overlay: the job's snapshot below, the worker's disk above, and a copy of the upper layer into the transaction at the end** | Kept until 0.8.0: see [the last section](#a-mount-in-place-of-the-overlay) |

The second option was tried without a plugin. Twelve `run:` jobs of a second each, with outputs in one folder, were started together, each under
`pactfs run --retries 20 --mount` with a tmpfs over `.snakemake`. Each case was run once.

| the Snakefile | jobs run again after a conflict |
|---|---|
| lists no folder | 0 |
| finds its samples with `glob_wildcards("{sample}.in")` | **39** |
| the same line, with the overlay, and `shell:` rules that also list the folder of outputs | 0, which a test asserts |

`glob_wildcards` walks the working folder, and every job parses the Snakefile again. So each commit stopped every other job, and that line is in a great many
Snakefiles. With jobs of hours, the pipeline would run one job at a time.

The overlay also gave things that we had not asked for. A failed rule can commit its logs and nothing else, which a transaction without savepoints cannot do. `pipe()`
is a FIFO on the local disk. A reference is read through `data`, and so is cached once on each worker. It costs scratch space, an upload that starts only when the rule has ended, and
serializability between jobs: of two that write one undeclared file, the later wins. We chose that over a conflict because tools such as STAR write the same log into the
working folder in every job. The plugin warns of it.

## What had to change for it

- **Owners.** The kernel copies a file up only if its owner and group are mapped in the task's user namespace. `data` shows public files as the worker's, so that users share one cache,
  and it showed every group as the worker's. We saw this in the code before it failed. Showing users their own files as theirs would have broken a tested promise, so a stage asks for it, with `own_data`.
- **Absolute links.** `data` turns a target `/x` into `$PACTFS_DATA/x`. Through a mount people make links such as `/pactfs/ref/hg38.fa`, which must mean what they say. In the task's
  mount namespace `$PACTFS_DATA` is therefore replaced by a link to `/`.
- **Logs of a killed job.** An attempt that runs out of memory commits nothing. So `tail` copies the logs to stderr as they grow, and the executor writes what the scheduler kept of that into the log.
- **`update()` outputs.** Snakemake backs one up inside the job, and after a failure removes an output whose backup it cannot find. That backup went with the overlay, so we would have deleted a file that the job
  had never changed. The executor now [keeps Snakemake from touching any output of a failed job](bugs/snakemake-failed-update-undoes-others-writes.md).
- **Jobs that a killed Snakemake left.** A job's name is a function of its working folder and outputs. The next run cancels the job of that name, after which it cannot commit.

## What it costs

Each running job has a `pactfs job wait` process on the submitting machine, of 2.2 MB, so no polling reaches the scheduler from Python. A task's Snakemake and our wrapper together peaked at 70 MB.
A workflow of 200 jobs that only write a line took 31 s, with a debug build on 24 slots of a machine at load 40 to 80. That is a bound, not a measurement.

These were each tried once by hand and worked: Python and Snakemake installed within pactfs itself, `--directory`, an output in remote storage, and the warning about an undeclared file that two jobs wrote.
A worker that is not root has not been tried, since only root could open `/dev/fuse` on our machine.

## Wrong guesses

- A one-job workflow took 11 s, of which the job took 2.4. We had set the interval between checks in `__post_init__`, but Snakemake starts its checking thread before it calls that, and the first sleep was its usual 10 s.
- We expected an input that a rule hard-links to be left alone, since an unchanged file is not stored again. But Snakemake touches the output, and with it the input, just as on a disk.

## Hard links

The overlay copies each name of a file up apart, and what it holds at the end does not say what a rule did. Three releases inferred that, and each got some rules wrong.
This rule was tried in `c160736b`, and **undone**: a job is stored only if every copy of a hard-linked file is still there, and has at most grown, with no other name opened.
It needs two facts that the upper layer lacks, which the worker's snapshot recorded: which names were opened, and which were copied up.
Counting lookups in place of opens refused a plain append, since Snakemake itself looks up the names in its working folder.

| way to know of a copy-up | |
|---|---|
| The overlay's `index=on` | It needs file handles, which a user namespace cannot open. |
| Intercepting `unlink` and `rename` with seccomp | Not built. A signal would make those calls fail with `EINTR`, which programs do not expect. |
| `inotify` on the overlay's work folder | Not built. Its events name inodes, whose numbers are reused. |
| A read of the file's extended attribute | `cp -a` reads it too, so `cp -a a c; rm a` would be refused. |
| **The request for the file's flags, which a copy-up makes since Linux 5.15** | Used. A folder's copy-up makes it too, which proves for each job that its kernel does. |

An independent test ran 47 rules. The rule refused 18 that 0.6.0 stores as a disk does, among them `chmod -R u+w d; rm -rf d`, `git gc` and any overwrite in place.
It also refused a job for another job's `ln`, since an account's tasks share a file's node, and still passed a write that was read by another name and then put back.
Narrowing it does not save the loss that it was made for: `touch a; rm a`, which `git gc` does, leaves the same record and upper layer as `printf + >> a; rm a`.

Left to try:

- **True link counts.** On a plain overlay `cp -a n a` then unlinks its target, `>` and `>>` copy it up, and `mv d e` keeps the links within `d`. That loses the overlay's mark of origin, for which a record of copy-ups could stand in. Only that fact has been shown.
- A record for each task and not each account, with the order of opens and copy-ups, would tell a stale read from a sound one.
- A mount of pactfs in a transaction, in place of the overlay, has real hard links.

## A mount in place of the overlay

Twelve listed bugs came from guessing at a rule's deeds from the overlay's leftovers. In 0.8.0 a rule runs on a mount of its transaction, and `task.py` went from 482 lines to 100.
All the tests of those bugs passed at the first run, with no change to them.

**Unvalidated reads.** The first table rejected them because lookups guard the tree's structure. That was wrong: an operation that writes walks its own path again, and records that.
Three things had to follow. The cache of the last walk must not be filled by an unrecorded one. A held file's way is recorded when it is written. And every `mkdir` merges with a rival's,
since a mount cannot see the `-p`.

**After a clash**, the options were:

| | |
|---|---|
| Run the rule again, as after any conflict | Simplest. But `rm -r` would then remove what others had added, and rules that all write `Log.out` would run one at a time, in silence |
| Always fail | Twelve rules that each build one index, or add one line, succeed today |
| **Ask for the clashes before the commit, and compare bytes** | Kept. It is the overlay's rule, in 60 lines of the worker |

A rival that commits between that question and our commit makes the rule run again. The rule then starts after the rival's change, so nothing is overwritten that was written while it ran.

**Logs of a failed rule.** An operation that rolls a transaction back would have let them commit exactly. We did not build it, because a straggler's write after the rollback would commit too.
The attempt aborts, the logs travel among its kept files, and the executor stores them. That bounds them at 64 MiB compressed.

**Who mounts.** With `mount = true` the task does, in a user namespace that can show one group. There `chmod g+w` or `sed -i` would take a project's rights away, and tasks' accounts need `/dev/fuse`.
So with `mount_at` the worker serves the mount, and the command's own process binds it at the submitter's folder before it drops its privileges.

**`own_data` stays**, marks and all, because the new keys need format 8. Without the marks the old plugin would go wrong in silence until the upgrade is finalized.

| one rule, dev profile, a machine at load 30; two alternate runs, s | overlay | mount |
|---|---|---|
| does nothing | 4.0, 4.0 | 5.9, 4.7 |
| writes 2,000 small files | 11.4, 17.5 | 17.3, 15.2 |
| writes 1 GB of zeros | 6.2, 6.9 | 6.2, 6.5 |

So small files cost about as before, since the overlay started `pactfs` several times for each. What is lost: rules no longer share a worker's cache of a reference, as they did through `data`.

## When a rule may run again

0.8.0 asked which of the transaction's *reads* had gone stale, and called some of those clashes. But a second run goes by paths, and not by the inodes that the first one reached.
So [an edit that kept a backup](bugs/snakemake-overwrites-an-edit-that-kept-a-backup.md) was overwritten. Now each path that the task wrote is walked in its snapshot and in the newest rows, and must lead to the same version.
Only two new folders that merge are excused.

The section above holds that a rival who commits just after the check loses nothing. On a disk its write would be the later one and would stay, so that is a loss too. The difficulty is that a lost commit ends the transaction, and with it our bytes.

| | |
|---|---|
| Fail at every such loss | Not built. Rules that append the same line end at the same moment, so they would fail now and then |
| Keep the transaction open after it has lost | Not built. It changes the protocol of commits, for one kind of task |
| Run again if the rival is one of the user's own tasks | Not built. A conflict names only one rival, and two rules with different bytes would both succeed |
| **Take digests of the small files before the commit** | Kept. What was not remembered counts as different |

## Inputs that change

| | |
|---|---|
| Validate the inputs at the commit, by cloning each and removing the clone | Not built. It would be atomic, but the clones' extents count towards the 24 MiB of a rule with many inputs |
| Give the outputs an older time | Not built. A `temp()` output is gone before the next run looks, and what was made from it stays new |
| Compare times | Not built. Each rule that hard-links an input touches it, so such rules would keep running each other again |
| **Compare versions after the commit, and run the rule again** | Kept. That is what the next run would do after a change a moment later |

What the rule has changed itself is left out, by a look before and after it within its transaction.
