# "Up to date" and resuming rest on the rows that tasks read

## The problem

Release 0.1.0 promised that a job is up to date if "a fresh run would read the same". That is a claim about a run which never happened. To judge it, the worker traced
each task's calls by path, and the scheduler replayed them in a second filesystem that followed links and moves. Each fix added a case, and seven bugs were open. They had three causes:

1. The promise cannot be decided. A job that adds one to a counter was called up to date, though a fresh run reads another number. The rule in use was "nobody else has changed it".
2. A resumed job's snapshot holds its own commits, which `data` must not show.
3. Old attempts were fenced by renaming the job's folder, so `$PACTFS_OUT` had to lead through a link.

The simulator recorded no reads, so it could see none of this.

## The options

| option | verdict |
|---|---|
| A job as a nested transaction, or a branch of the namespace | Not built. With locks a job of hours stalls other writers, and without them one conflict throws the hours away. A commit holds 24 MiB of rows, so merging 6,000 tasks needs a second commit protocol. It would not say whether a job is up to date either. |
| More cases in the replay | That is what had been done, and one find in six was caused by a fix. |
| The coordinator's own read set, folded by row | Built. |
| Comparing the folded map with the present by row, in a new operation for schedulers | Not built. The map's rows form a tree, so each has a path, and the record of an ended job keeps 0.1.0's form: paths with digests. It is compared with the submitter's rights, needs no new privileged operation, and a record of 0.1.0 needs no conversion. |

## What was built

**A job is up to date while nobody else has changed a row that its tasks read.**

- Before it commits, a task asks the coordinator which rows its transaction has read and written (`Op::DescribeRows`). `data` adds its lookups. Both go into the task's win. A task that uses neither asks nothing.
- The scheduler folds the wins in the order of their commits. Only the job's own writes move a row's value on.
- A failed job that has written outside its output keeps its snapshot. `data` reads the rows that the job wrote there, and all others at the new snapshot.
- The job's folder keeps its name. Resuming renames the folder of wins, in which every attempt must make its record.
- Joining a running job marks it, and a job that comes after a marked one compares its reads before it starts.
- `job resume --accept PATH` goes on past one change, and the status records it.
- The wins of 0.1.0 go by path, and are turned into rows by looking their folders up. That is wrong if the job moved or removed a folder, so such a job is finished but never called up to date.

One thing is given up: a file that no task saw does not make a job stale, even in a folder that the job made after a task had missed its name.
That includes a folder which others made just as a task's `mkdir -p` did, since the commit merges the two, and what a task reads back of its own transaction's writes.
A mount also answers by itself for names in a folder that it has just made, so missing one there is no read.

With `SEEDS=8000`, three random jobs are up to date where the model of `reads/tests.rs` asks for more. In each a lookup ended at the missing name `f`, the job then made `f`, and others changed a name behind it.

| the failed step | the job then | others | given up as |
|---|---|---|---|
| `cat f/s/a` | makes `f` a link | make `f/s/a` | a file that no task saw |
| `cp f/a a` | makes the folder `f` | make `f/a` | a file that no task saw |
| `mv f/s/a h` | makes `f/s/a`, and that task reads it back | rewrite it | a task's reading of its own write, which the design's note does not name, though the manual does |

`a_name_behind_a_missing_one_counts_only_if_a_task_has_got_as_far_as_that` has the three in short. Each is stale if the lookup gets as far as the name.

## Lines

The design hoped to replace 2,400 lines with about 500. It did not. `picture.rs`, `retracing.rs`, `remains.rs` and the client's `deeds.rs` are gone, which is 1,759 lines, and
what judges staleness fell from 2,434 lines to 1,424. But 838 are new in the coordinator, the types, the scheduler and `data`. Outside test files, 2,673 lines went and 2,788 came.
Those include what 0.1.0 did not do at all: hiding a resumed job's own writes, `--accept`, and reading an earlier release's records. The simulator gained 807.

## The model in the simulator

`scripts/simulate --reads` runs six jobs on small trees under the usual faults, while others change the same trees. Tasks read and list through `data` and their transactions, and put, append, move, link and remove.
Some fail until the job has been resumed once or twice. Every transaction appends to an order file, which [the model](../verify/sim/src/check/staleness.rs) replays on a tree in memory.
Every answer that a task got must be the model's. The verdict is bounded from both sides: a job must be stale if a row that it looked at has a value that it neither saw nor wrote, and
must be current if others wrote no row that it so much as passed.

1,000 seeds passed, with 6,000 jobs. Resuming was rightly allowed 4,874 times and rightly refused 556 times, and joining 8,499 and 4,612 times. The model left 14% of the verdicts open.

| planted bug | found by seed |
|---|---|
| `reads_own_names_listed` | 0 |
| `reads_listings_forgotten` | 10 |
| `reads_mixed_names_forgotten` | 42 |
| `reads_own_bytes_shown` | 43 |
| Ignoring `changed_before_job` | Missed in 100 s of seeds, and not kept. It seems to matter only if others write a file between a task's snapshot and its commit. |

It does not cover symbolic links, attributes, `--accept`, chains or the records of 0.1.0. Only the program's tests do.

## What went wrong on the way

- The model found that a task which made a folder and then listed it recorded no listing, since a commit has nothing to validate there. A file that others then added left the job up to date.
- Turning 0.1.0's paths into rows listed every folder above every path before it removed repeats. Forged records made the scheduler grow by 1,301 MiB, where the test allows 900. The lookups now have a bound of their own.
- Merging two folders that `mkdir -p` had made was recursive, as deep as a forged record liked. It now uses a queue.
- A mount opens a folder by reading its note. An empty folder that the job then removed is not kept, so its note seemed to have changed.
- If others moved a file that the job had rewritten, `data` read the old snapshot at the new path, and showed nothing or another file. It now fails the task.
- One of 30,000 undisturbed jobs was stale. A task had missed a name in a parent of its own, and another of its batch made a parent there. The fold took the miss for the later of the two.

## The second independent test

[It](reviews/resuming-and-replacing.md) found nine wrong answers here. Eight needed a resume, and they had three causes. Each got one rule, and none a special case.

| finds | cause | rule |
|---|---|---|
| `moved-folder-hides-mend-from-data`, `accepted-mend-of-moved-file-is-ignored`, `remade-folder-hides-mend-and-stays-up-to-date`, `resume-forgets-change-in-removed-tree`, `renamed-own-file-shows-in-data` | Below a name that the job had written, `data` read everything at the old snapshot. It checked for others' changes only at that very name. | Whatever comes from an old snapshot is compared with the present by inode, wherever it lies. A difference fails the task. A file that the job made counts as one whose bytes it wrote. |
| `accepted-name-that-was-a-link-hides-later-change`, `accepted-folder-hides-swap-while-job-ran` | Accepting a name dropped all that tasks had reached through it. | What was known of a displaced folder stays expected under its old path. Nothing tells what lay behind a link, so that job stays stale. |
| `accepted-split-file-repeats-or-drops-records` | `--accept` covered a file of which only some splits had finished. | It does not. |

The ninth, `others-make-parent-of-output-unseen`, excused a missed parent of the output without looking whether it was still missing.

Showing the present rows of a moved folder under its old path was weighed. It would let more jobs finish, but it has no answer where the job has put another folder at that path and the user has mended that one.
Reading the old check also showed that it missed a write by another job's task, since `changed_before_job` does not say whose job. The new test has that case.

The simulator's model had the same blind spot, since it was written from the same sentence. It now demands that such an answer is withheld if only others changed that row, and allows withholding only where they disturbed it.

A third test, of that mend, found three more ways to mend a file by its old path: through a link that the job had left, by replacing what such a link leads to, and by removing a name that the job had written.
So the check now walks the old path as it resolves at present, and every row on the way must be unchanged or the job's own. A round also records the names that others have replaced, which needs format 3.

`own-chmod-hides-anothers` is left as a rule of the manual. No record says which mode the job left, and modes never count as reads.

## Tests that were replaced

The new rule withdraws what these asserted. Each replacement asserts the new rule in both directions.

| was | is |
|---|---|
| `a_resumed_job_publishes_nothing_that_rests_on_being_shown_its_own_changes`: nine stories had to fail | `jobs/resumed_data.rs`: seven of them must publish just what an unbroken run would. `input` and `hidden` must still be refused. |
| `a_name_that_a_mount_missed_for_want_of_its_folder_counts_once_the_job_has_made_that` | `in_a_folder_that_the_job_has_made_only_the_names_that_a_task_saw_count` |
| `what_others_put_in_a_folder_that_a_job_has_added_to_one_that_it_listed_makes_it_stale` | `a_folder_that_a_job_has_added_to_one_that_it_listed_counts_by_its_name_alone` |
| Three stories of `a_job_may_put_an_older_folder_or_a_link_where_it_has_listed` were stale for a file that no task saw | They are up to date. Three new ones are stale, two of them because a task has listed the folder. |
| `what_a_job_wrote_itself_does_not_make_it_stale_nor_hide_what_others_wrote` found `/out` missing | `/out` is made first, so that its tasks list it. |
| Two tests in `jobs/authorship.rs` expected a refusal to name a tree, or a file's first path | It must name the file, by the path that it has now. |
| `job-api/src/reads/tests.rs`: random jobs against the replay, and forged records | The simulator's model, and `reads/forged.rs`. The old random jobs had symbolic links, and the model has none. |
| `a_tasks_record_has_the_reads_that_the_cache_served_and_the_steps_that_were_deferred` compared traced calls | It compares rows. |

## The night

Three quiet nights of each, run alternately with the same seeds, before the new mount was merged. The machine was busy with other work, so only a large difference could show.

| | before | after |
|---|---|---|
| seconds | 10.1, 9.4, 11.4 | 10.1, 11.3, 9.6 |
| the coordinator's microseconds a task | 1,446, 1,385, 1,604 | 1,429, 1,524, 1,396 |
| the scheduler's microseconds a task | 362, 343, 393 | 380, 374, 361 |
| bytes of batches a task | 2,092, 2,188, 2,239 | 2,076, 2,259, 2,206 |
| the scheduler's peak, MiB | 42, 46, 40 | 41, 43, 43 |
| the largest namenode's peak, MiB | 240, 262, 248 | 275, 234, 272 |
| the largest worker's peak, MiB | 989, 1,051, 1,065 | 1,013, 1,116, 1,165 |

The worker's peak was 2 to 9% higher in each pair. That is about as much as it varies between runs, and we did not find out whether the change causes it.
