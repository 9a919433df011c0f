# Resuming, `--accept` and replaced outputs

An independent test of release 0.2.0 (`69c05745`) on real processes. It started from the code and the manual, and is the first to cover `4e315d8e`. It fixed nothing.

## What was found

Worst first. Each was reproduced by a script.

| name | class | what happens |
|---|---|---|
| `linked-old-output-is-rewritten` | loss | With `replace = true`, one task hard-links a file of the old output into `$PACTFS_OUT`, and another writes to it. The old bytes are gone, whether the job fails or publishes. The write is refused only if one attempt does both. |
| `others-make-parent-of-output-unseen` | wrong answer | A task misses `/run1/settings`, and others put it, making `/run1`, while the job runs. The job publishes `/run1/report` and is up to date. A second job that publishes in `/run1` is enough. |
| `accepted-split-file-repeats-or-drops-records` | wrong answer | A file is mended after some of its splits have finished, and is accepted as the refusal advises. Records at the bounds are published twice or never. |
| `moved-folder-hides-mend-from-data` | wrong answer | The job moves a folder and leaves a link, or moves it back. A resumed task reads a file in it as it was before the user's mend, beside other files as they are after. The job publishes, and is then stale. |
| `remade-folder-hides-mend-and-stays-up-to-date` | wrong answer | The same where the job removed the folder and made it again, but the job is up to date. |
| `accepted-mend-of-moved-file-is-ignored` | wrong answer | The same for a moved file. Once that is accepted, the job is up to date. |
| `accepted-name-that-was-a-link-hides-later-change` | wrong answer | A link is pointed at a copy, or replaced by one, and accepted. Later changes to the path that a task read go unseen. `4e315d8e` covers only a folder that became a link, and that the record no longer reaches. |
| `accepted-folder-hides-swap-while-job-ran` | wrong answer | A folder is swapped between two tasks. Accepting it also excuses a changed file in it, and later changes to that. |
| `resume-forgets-change-in-removed-tree` | wrong answer | Others add to a tree, the job removes it, and a resumed task globs it through `data`. The job is up to date, though unbroken it is stale. |
| `renamed-own-file-shows-in-data` | wrong answer | `data` shows a resumed job a file that it made, if others have renamed that. |
| `own-chmod-hides-anothers` | needless failure | If the job changed a file's mode, `data` also hides the user's later `chmod`. |
| `long-name-cannot-replace` | needless refusal | A job whose name has 80 characters of three bytes does its work, and cannot keep the old output. |

Three things surprise, but the manual allows them or nearly does:

- What a task removes of the old output is not kept for `keep_replaced`. If it writes to such a file and then removes it, the write is not refused, and a failed job keeps only the new bytes.
- If a task's log made `/work`, a `/work/conf` that the user adds before resuming is missing from `data`, and the job is up to date.
- In a chain of three, the last is up to date after the first has run again, while the second has not.

## What held

Ten chains of two jobs with `replace = true` ran in a loop, beside `examples/variants`. Half of the chains rewrote, appended to and removed files that they read through `data`, and were resumed twice.
The pipeline had a sample cut short, and was resumed after a mend. Each time the output was compared with what was due, and the jobs had to be up to date, and then stale after a change.
Appends had to land once, and every replaced output of a chain's first job had to be kept.

| run of 100 s | chains | resumes | with `--accept` | pipelines | wrong |
|---|---|---|---|---|---|
| No faults, because the script misnamed the nodes | 669 | 470 | 203 | 81 | 0 |
| 29 kills, of which 3 took every node, and 10 pauses of half a second | 605 | 430 | 161 | 73 | 0 |

Without faults, 96 pairs of a way to read and a change each made the job stale, for an administrator and for a user. They cover commands, `data`, mounts, named snapshots, all four stages, and reads
after the task's own moves and links. About 90 stories of resuming, chains and replacing were judged by reading their output, and gave the finds above. Three kinds of link that publication would have broken were refused.

Not tried: Python's job calls, task accounts, jobs recorded by 0.1.0, upgrades, full disks, long pauses, partitions, power cuts, records that are too large, and the expiry of kept outputs.
