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

## The pictures of a job

A second independent review, of the design in which tasks' records are played in order.

| found | state |
|---|---|
| [Removing a folder hid others' changes](../bugs/removed-folder-hides-anothers-change.md) | fixed, and later [across a resumption](../bugs/resume-misses-file-taken-from-removed-folder.md) |
| [A killed command spoilt the record](../bugs/killed-command-makes-job-stale.md) | fixed |
| [A merged parent made a job stale](../bugs/merged-parent-makes-job-stale.md) | fixed |
| [Testing for a folder counts as listing it](../bugs/test-for-folder-counts-as-listing.md) | open |

The model objected to seven of 100,000 disturbed jobs. One was the first bug above. In the other six it asks what the job would have printed had the other's commands come first, but there
they make another change. No task in them saw anything both before and after the change that was really made. The model is left as it is, so a long run still reports them.

| the other's commands | had they come first |
|---|---|
| `mv a d/c` | It fails, since the job makes `d`. |
| `mv d e/s; put e/a` | The move succeeds. Really it failed, since the job had put a link there. |
| `cp d/c l/a` | It fails, since the job makes `d/c`. |
| `put e/a` | It writes another file. Really it went through the job's link to `a`, which no task read. |
| `cp-r a k` | It copies other bytes, since the job rewrites `a`. |
| `put d/a` | It writes another file, since the job moves `d` away and makes a new one. |

None of 100,000 undisturbed jobs is stale now. The model misses a job that has seen both states where a fresh run reads neither. A further check for that, tried on the same seeds, found the file that is moved out of a removed folder. Its
other objections were of the kind above, so it was not kept.

Pipelines were run on real processes, on this code and on `4fc7029`: guarded `mkdir`, `head` and `timeout` on commands, `find`, `du` and `tar` of a tree of 240 folders, scratch copies, Python's `shutil`, `gzip`, and
lock folders. They differed only as listed above. On this code, four verdicts were the same after both schedulers had been killed in turn.

The README's limits were worked out again from the constants, and lowered: a folder takes two or three times a file's memory, and a mount asks up to three questions for a file. Only one was tried: a task read 80,000 files through its mount, and its job was up to date.

| changed test | verdict |
|---|---|
| `hostile/forged_records.rs` | As strict. The forged fields match the new record, it has the same 8,000 paths of 3,770 bytes, and the bound is the same. |
| `an_inventory_fits_a_frame_and_names_every_job` | As strict. Its path still has 1,000 bytes. |
| `a_win_of_an_older_format_is_refused` | As strict. It tries the format just before this one. |
| `names_that_are_encoded_in_a_few_bytes_still_fill_what_may_be_kept` | As strict. Listings hold no names now, so it gives the same 2.5 million short ones as sightings. Without the overhead for each they would not fill the bound. |
| planted bug 19 | The same change to the same line. It applies. |

Not tried: new forgeries, the other limits of the record's size, and a folder of the older format on real processes. By reading, the scheduler's memory and steps are bounded for any record.

## Removed trees and resuming

A third independent review. It [fixed the route across a resumption](../bugs/resume-misses-file-taken-from-removed-folder.md), and tried to break the second review's three fixes, as their files tell. It found nothing wrong with those.

The same six of 100,000 disturbed jobs are reported. Three were traced by hand, and their explanations hold:

| the other's commands | why the job is up to date |
|---|---|
| `mv a d/c` | Until then tasks had only written. Every read came after the change. |
| `cp-r a k` | No task had looked at `k` before, and every read of it came after the change. |
| `put e/a` | It changed `a`, which no task read. A fresh run does read it, but only because the job has left a link where it takes a file from. |

A task cannot `pactfs mv` an older folder into `$PACTFS_OUT`, whether or not it has read it. That is a documented refusal, since a failed job's output is removed, and its message says to copy instead.
A job that read a folder, copied it there and removed it was up to date. The documents that spoke of such a move were corrected.

| changed test | verdict |
|---|---|
| `runs_that_rot_on_a_workers_disk_are_recomputed` | As strict, by reading. Its job and assertions are unchanged, and its own disk only ensures that the run is made. Without root it now passes untried on a nearly full disk, where it hung before, and on one with up to 1 GiB more, where it ran. |

This review changed only how the tests in `reads/tests.rs` tell `Settled::new` that a job is publishing.
