# An independent review of the fixes to "up to date", joining and resuming

The reviewer wrote none of those fixes. Everything ran on a debug build, on a very busy machine.

## What was tried

The four scripts that first showed the bugs, and four older reproductions, all exited 0.

Then came random jobs of three stages, which read, listed, wrote, copied, moved and removed among hard and symbolic links, by commands, through the mount or
through `data`. A third of them failed and were resumed. In two thirds another client changed something, between stages or afterwards. A job that
nobody had disturbed had to be up to date. For one that was called so after a change, the same steps were run on twin trees with and without that change, and any
difference in what they read was shrunk and judged by hand. Over 2,000 ran before the fixes below, and 1,300 after them, while 22 schedulers and coordinators were killed.

Of the last 1,300, two were [stale for no reason](../bugs/own-move-onto-listed-name-makes-job-stale.md), and eleven differed from their twins. In each of those, every name
was as a task had seen it or as the job had left it: the other client had acted before a task read, or a task had afterwards moved or replaced the thing. So a job
is not told that somebody overwrote one task's file before another task first read it.

## What was found

| | |
|---|---|
| [A late request revived a cancelled job](../bugs/late-submission-revives-cancelled-job.md), or cancelled the next one | fixed |
| [A later task hid another's removal](../bugs/later-append-hides-anothers-removal.md) | fixed |
| [A job's own links made it stale](../bugs/own-link-makes-job-stale.md) | fixed, but for [two routes](../bugs/own-move-onto-listed-name-makes-job-stale.md) |
| [A refusal to resume reset a job's counts](../bugs/refused-resume-forgets-progress.md) | fixed |

A record of reads that is in a file [withstood tampering and failovers](../bugs/many-reads-bar-resume.md). By reading, a forged one takes bounded memory, and is stored as its
submitter's own files are. The scheduler's time for reading them is bounded only by 32 MiB for each task.

## The glob that bars resuming

The specification's own example globs its samples, and it refuses `resume` only for a changed list of tasks or a file that was read. So the refusal is a bug by its
words. But a job must not be resumed if what a finished task listed would now give another result, and [two commands](../bugs/glob-bars-resume-with-added-sample.md) on either side of
that line ask the filesystem the same things. Only the shell knows the pattern, and reading it out of the command would be a guess. The argument holds, and
refusing is the safe side.

## Changed tests

| test | verdict |
|---|---|
| the fixture of a `Stat` in `mount/src/nodes.rs` | As strict. It only fills in the new fields. |
| `an_inventory_fits_a_frame_and_names_every_job` | As strict. Its path still has 1,000 bytes. |
| `a_win_of_an_older_format_is_refused` | As strict. It tries the format just before this one, as it did. |
| planted bug 19 | The same change, to the same line in its new file. It applies. |

The new tests wait for waypoints, and have no sleeps.

The reviewer changed these, and another should check them: three hostile tests give the new field `holder`, and the one in `nonsense.rs` asks twice, so that it still
cancels its job. The simulator's random runs set the new `worker_lease_min` to zero, which leaves their leases as they were. Planted bug 6 has new context lines.

## Not tried

Records forged with a matching hash, two commits aimed at one batch beyond the old script, client libraries inside tasks, and jobs at the limits of the record's size.
