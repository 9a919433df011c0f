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
