# An independent review of the fixes to jobs

The reviewer wrote none of those fixes. Everything ran on a debug build, on a very busy machine.

## What was tried

All 26 reproductions were run again. 25 exited 0. `tasks-together-fill-worker` ran out of its ten minutes, and exited 0 when given longer.
The two acceptance checks of jobs and of pipelines passed. Then came pipelines as a careless analyst writes them: globs and braces over samples that
are corrupt or missing, references behind links, an index built beside its reference, logs and temporary folders on the mount, and inputs that are moved.
The tests of the memory pool, of the inventory's bound and of the wait for room each failed when their bound was taken out.

## What was found

| | |
|---|---|
| [Python's `shutil.move` lost a file](../bugs/refused-move-becomes-removal.md) | fixed |
| [So did `mv` from the mount into `outputs`](../bugs/move-to-working-folder-loses-file.md) | fixed |
| [A job's writes hid later ones](../bugs/rewritten-file-changed-before-job-ends.md) | fixed, but for [one batch](../bugs/rewritten-file-changed-in-same-batch.md) |
| [Reads through a task's own links were missed](../bugs/read-through-own-link-is-forgotten.md) | fixed |
| [Two tasks waited for each other's memory](../bugs/long-logs-wait-for-each-other.md) | fixed |
| [A name that comes and goes in a listed folder is missed](../bugs/passing-name-in-listed-folder-is-missed.md) | open |

Two costs stay. A missing sample cannot be added to a folder that a finished task globbed, as with `_R[12]`: the filesystem sees a listing and never
the pattern, so it cannot tell that task from one that read every file. A corrupt sample can be replaced there. And a task that looks at over 2,000
paths makes its job need `--again`; there was a smaller limit before, on opened files only.

## Existing tests that were changed

| test | change | verdict |
|---|---|---|
| `what_finished_tasks_read_through_data_must_be_unchanged_to_resume_or_join` | A new name in a globbed folder must now be refused. The unrelated name goes to a folder that was not listed. | Stricter. The old form required the bug. |
| `a_folder_of_several_pages_is_listed_whole_and_what_was_opened_is_recorded` | The task no longer looks up the file that may change unnoticed. | As strict. The route `measured` requires that a lookup is noticed. |
| `a_published_job_is_joined_only_while_its_input_and_output_are_unchanged` | It waits until the right job is held at its waypoint. | As strict, and it no longer races. |
| planted bug 19 | Moved to where reads are now compared. | The same bug, by reading. It applies; it was not run. |

The fault run's pipeline had become weaker without being changed. Its tasks list the folder in which the next job publishes, so it was always stale, and
`joined_stale` could not fail. Nor could the check that an unchanged job is joined, even earlier, since both messages hold the words that it looked for.
The reviewer made the workload remove the next job's output first, and the checker object to any "has changed" for an unchanged job. In a run of a minute
and a half every resumed job was then up to date, and afterwards stale for the intended reason.

## Not tried

Faults during the new checks, beyond that one run. Variants of the fixes to pipes, spills, gzip, leases and full disks.

## Keeping what tasks remove

A later review, by one who wrote neither [that fix](../bugs/file-moved-in-two-steps-is-lost.md) nor [the one to cancelling](../bugs/submitter-undoes-administrators-cancel.md).

**Tried on real processes.** Six jobs moved 24 samples each off the mount, aligned them with `bwa` and `samtools`, and compressed them. Half failed in the reduce. Each had a
duplicate attempt, and in four the schedulers, or two namenodes and a worker, were killed. Every read was afterwards in exactly one place. Neither they nor 60 tasks that
removed files from one folder had a conflict, and jobs that published left nothing. Another user's private file was kept, and could not be read, copied or linked. Nobody could make
another's folder, or a link in its place. With the namenodes in their reserve, jobs failed and were cancelled with their files kept, and one that was removing a file published once
there was room. A mount whose working folder a task had removed did not follow it to where it was kept. That holds only because listings hide `/.pactfs`, so a test now asks for it.

| found | |
|---|---|
| [A later job hid what was kept](../bugs/later-job-hides-kept-files.md) | fixed |
| [Clearing it out stopped jobs](../bugs/clearing-kept-files-stops-jobs.md) | fixed |
| [A forged mark of publication defeated a cancellation](../bugs/forged-publication-defeats-cancel.md) | fixed |
| [A stranger's cancellation exited 0 after an administrator's](../bugs/submitter-undoes-administrators-cancel.md) | fixed |

Some rough edges stay. `get -r /` and `du /` leave out what is kept. `ls -R` of it stops at another user's closed empty folder. Each task's files are in a folder of their own, so bringing
many back takes a loop.

| test | change | verdict |
|---|---|---|
| The reproductions `file-moved-in-two-steps-is-lost` and `file-moved-through-link-is-lost` | They asked for the file in its old folder. Now any place that its owner can reach will do. | Sound. A finished task's changes are promised to stay, so the old form could pass only by a refusal. The new one compares the bytes, which the old did not. |
| `a_task_cannot_remove_what_it_was_not_allowed_to_move_into_its_output`, `a_task_cannot_move_an_older_file_into_its_outputs_by_way_of_its_working_folder` | Replaced by `a_job_that_fails_keeps_what_its_task_moved_by_any_route`. | As strict. It has each kind of their routes, as an ordinary user, and reads the bytes at the place that the failure names. |
| `what_is_kept_outlasts_a_jobs_work_and_goes_only_if_resuming_publishes_it` | By the reviewer. The published job had to name no kept folder, and must now name exactly those of the two earlier jobs. | As strict, by a third reviewer's reading. Both messages must equal a list that lacks the job's own folder, and the earlier folders' bytes are still read. The old form required the bug. Only a mention of `/.pactfs/removed` with no folder after it would now pass. |

**Only read.** `KeepRemoved` sent by hand, which gives its user no more than `mv` would, but for another's empty folder. Named snapshots, beyond the tests that there are.

## Indexes, the job system's folders, and what publication would spoil

Another independent review, by one who wrote none of those fixes. Each bug's file says what was tried against it.

**Run again.** The 26 reproductions of bugs in jobs, and that of the indexes, showed each bug gone. Every example ran twice, the second time over its own output.

| found | |
|---|---|
| [Results in the folder above `$PACTFS_OUT` were thrown away](../bugs/results-above-the-output-are-lost.md) | fixed |
| [A moved folder brought files under an output that was then replaced](../bugs/moved-folder-brings-files-under-replaced-output.md) | fixed |
| [An administrator's slip could stop all jobs for good](../bugs/lost-or-crowded-lease-stops-jobs-for-good.md) | fixed |
| [A hostile `ExpectLasting` could hold the coordinator](../bugs/unpaid-steps-hold-the-coordinator.md) | found by reading, and fixed by another review that found it too |
| [A killed worker's transactions lasted 40 s](../bugs/killed-workers-transactions-last-longer.md) | fixed |

| test | change | verdict |
|---|---|---|
| `a_damaged_page_is_an_error`, `a_run_that_does_not_fit_in_memory_reads_the_same_from_its_file` | Their shelves leave none of the disk free, and have a budget for indexes. | As strict. The runs, the limits on memory and every assertion are the same, and neither was about the reserve. |
| `a_chain_of_duplicates_that_find_no_room_ends` | Attempts report how long they really ran, in place of 50 ms, and the whole time is bounded. | Stricter. It still demands no failure after 17 attempts and one after 18. The old durations contradicted the script's own clock. |
| The scheduler's `Script::pass` | The wall clock advances with the other. | As strict. It stood still before, which no real one does. No limit, seed or assertion changed. |

**Not tried.** Datanodes that stay full for four minutes, on real processes. The guard on `/.pactfs` from Python, which sends the same operations.

## The fixes of that review

Another independent review, by one who wrote none of them. Each bug's file says what was tried against it.

| found | |
|---|---|
| [A file that was made in a folder on its way above a replaced output was destroyed](../bugs/file-made-in-moving-folder-is-replaced.md) | fixed |
| [A job published without a part that another's task had removed](../bugs/task-takes-another-jobs-parts.md) | fixed |
| [Links and empty folders above `$PACTFS_OUT` were thrown away](../bugs/links-above-the-output-are-lost.md) | fixed |
| [A deposed scheduler could shorten a paused worker's lease](../bugs/deposed-scheduler-shortens-workers-lease.md) | fixed |

| test | change | verdict |
|---|---|---|
| `each_role_has_only_its_own_operations` | `WorkerEnded` must be denied too. | Stricter. Nothing else changed. It asks as a user, a datanode and an arbiter; that a worker and an administrator are denied was only read. |
| The namespace scripts' `lasting` | An optional word names the transient folder. | As strict. No older line has that word, so each builds the same operation as before. |
| `a_loop_of_links_cannot_keep_a_job_from_being_retired` | By the reviewer. A task can no longer leave that link, so the submitter's client makes the same one while the task is held. | As strict, says [a later review](#the-last-fixes). The job must still publish and be tidied away. |

**Not tried.** `WorkerEnded` on real processes. The reproductions were not run again.

## The last fixes

One more independent review looked for sound jobs that those four fixes refuse, or that conflict for ever. It ran some twenty small jobs on real processes, and one whose tasks fail and straggle while its scheduler and a worker die. None conflicted for ever.

| found | |
|---|---|
| [A task can change another job's part by `chmod` or an earlier hard link](../bugs/task-changes-another-jobs-part.md) | fixed |
| [A link that is made again above a replaced output is refused](../bugs/remade-link-above-output-is-refused.md) | fixed |

**The changed test.** `a_loop_of_links_cannot_keep_a_job_from_being_retired` is as strict as it was: the same user makes the same link before publication, and the job must publish and be tidied away. It passed three times on two processors.
But it had already lost its force. Since `8531f87` the mark of publication has a secret in its name, so no scheduler looks at `work/published`. It does look at `work/cancelled`. With a loop there, on real processes, the job was cancelled and retired, and left no snapshot.

**Not tried.** A loop in place of the real mark, between publication and retirement. `WorkerEnded` on real processes.
