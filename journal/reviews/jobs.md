# Staleness by rows, and resuming

An independent test of [the new design](../rows-that-tasks-read.md), at `b79abff8`. It started from the code and the manual, and read the author's entry only after the first round of tests.

## What was found

| | class | state |
|---|---|---|
| [resumed-data-hides-mended-file](../bugs/resumed-data-hides-mended-file.md) | wrong answer | fixed |
| [replaced-output-hides-change](../bugs/replaced-output-hides-change.md) | wrong answer | fixed |
| A task made and listed a folder, others removed its parent, and the job stayed up to date. A missing folder has the digest of an empty listing. | wrong answer | fixed: a listed folder's name counts |
| Tasks that committed in one batch were folded one by one. So one seemed to have missed what another wrote in a parent that both had made, and a parent was not merged with a folder that was moved there. | needlessly stale | fixed: a batch is folded in phases |
| [resumed-job-is-stale-at-once](../bugs/resumed-job-is-stale-at-once.md) | needlessly stale | fixed later |
| [parent-in-moved-folder-makes-job-stale](../bugs/parent-in-moved-folder-makes-job-stale.md) | needlessly stale | fixed later |

The first two were seen on the real programs, and the resuming bug too. The others came from the random tests that were restored, below. No confirmed data was lost.

Three things surprise, but follow from the rule. A task misses `/proj/config`, publication makes `/proj`, and a `config` that appears later does not count; the manual now says so.
Appending to a shared log through `mount = true` looks the file up, so the next job's append makes this one stale, which `pactfs write --append` does not.
To accept a file that a task of 0.1.0 saw in `cp -r` or `ls -l`, the refusal names its folder.

## What held

Random jobs ran on real processes, over trees with symbolic and hard links. Others put, appended, moved, swapped, copied, linked and removed. Tasks read through `data`, a mount and commands,
in maps and reduces. In three of the four runs a scheduler, a worker or a namenode was killed every five seconds. The last run had all the fixes.

| check | cases | wrong |
|---|---|---|
| A job that is called up to date after a change prints what a fresh run does. | 826 | 0 |
| A job that changes its own tree, and is resumed twice, prints what an unbroken run does, and is up to date. | 355 | 0 |
| Either of those is stale once a file that it read has been appended to. | 331 | 0, but 3 were by another hard link to a file that the job had removed, which the rule leaves out |
| A job is resumed after others' changes without `--accept`, and if it is up to date, prints what a fresh run does. | 186 | 0 |
| A job is resumed with each refusal accepted in turn. If it is up to date, a later change to a file that it read makes it stale. | 166 | 0 |

Of the last 352, 56 were stale as soon as they had published, and their output was not compared. Each of the 37 that we looked into came after others had replaced a folder.

By hand:

- Six ways of changing a file on a mount, twelve ways of reading it in a task, and eight through Python and fsspec all made the job stale.
- Seven kinds of job that 0.1.0 had left published, failed or running were joined, resumed or refused rightly, before finalizing and, but for the running ones, after. No node was killed then.
- `examples/variants` gave the same variants after a resume with six kills as after a clean run.
- A virtual environment of `/usr/bin/python3` ran from `data`, and changing a module made the job stale. One whose Python lies outside `--machine-folders` fails with "No such file".
- Chains after a joined job, a folder of 2,500 names, and 40 tasks that append to one file while the scheduler and a namenode die.

Not tried: task accounts, reads of named snapshots, going back to 0.1.0, and records that are too large.

## The tests that were replaced

| test | verdict |
|---|---|
| `a_resumed_job_publishes_nothing_that_rests_on_being_shown_its_own_changes` | **Not as strict.** In `hidden`, only the resumed task read the file. In its replacement a finished task reads it too, so resuming is refused for another reason, and the old story published the old bytes. Restored, with seven more stories, in `hiding_the_jobs_own_change_never_hides_what_others_did_afterwards`. The other twelve are as strict or stricter. |
| The six model tests of `job-api/src/reads/tests.rs` | **Not as strict.** The simulator runs 360 jobs where these ran 8,000, and has no symbolic links or copies. Restored on rows, with the same seeds and stories. Two failed at once. |
| Its three tests of forged records, and the bound on names in `win_records.rs` | As strict, in `forged.rs` and `history.rs`. |
| `a_name_that_a_mount_missed_…`, `what_others_put_in_a_folder_…`, and three stories of `a_job_may_put_an_older_folder_…` | As strict. The design withdraws the old verdicts, and each now asserts the new rule in both directions. |
| `what_a_job_wrote_itself_…`, which now makes `/out` first | As strict under the new rule. |
| Two messages in `authorship.rs` | As strict. They name the file more exactly. |
| `a_tasks_record_has_the_reads_that_the_cache_served_…` | As strict. It compares exact sets of names. |
| `deeds_are_in_the_order_in_which_they_ran_…` | Rightly gone, with the tracing that it tested. |
| Planted bugs 18 and 19 | They apply, and plant the same faults. They were not run. |

The restored tests differ from the old in two ways. A line does not count if the job has put another folder where it looked, which is what the design gives up. With `SEEDS=8000` that exemption is too narrow for three
seeds: in each a step failed for want of a folder that the job then made. And one assertion, on merged parents, was expected to fail until its bug was fixed.

The first fix changes what `data` shows, so the simulator's model changed with it. It demands an error for a file that both have written to, and the present value for a name that was plainly replaced. Where others
touched a name of the job's but its folder moved, or it has the like of what the job left, the model now takes either answer. 400 seeds passed. No independent review has checked that change, or the fixes.

## The change to the simulator's model

Judged by a reader who wrote neither the model nor the mend. Where both the job and others wrote a file, the model used to demand the old bytes, which was the bug, and now demands a refusal. Where both wrote a name, it demands
the present one. It gives no verdict on such a name if its folder has moved, or if others put back what the job had left. Those two cases are unchecked, and all others are held as strictly as before.
