# Slow workers, filed reads and folders' times

An independent review of [the work on slow workers](../slow-workers.md), of `08feeba5`, and of tests and planted bugs that had changed. It found no loss, wrong answer, leak or stall, and changed no code.

## Paces and weights

These were read, and not run.

- A task waits for a quick worker only while ten of its job's attempts run on quick ones. The wait ends with `patience`, and a retry never waits. So no job hangs beside free slots.
- A worker's samples expire even if it gets no work. A lag that more than a third of the workers share is blamed on none.
- Any user's attempts can accuse a worker, and `patience` is the longest of all workers'. After tasks of hours, another user's last tasks may shun an idle worker for hours, while their peers run.
- A busy attempt's duplicate never goes to a worker that lags. So a queue whose `hosts` all lag gets none until that evidence has expired.
- The weight of four changes only a claimant's rank among its own user's. One that holds nothing still comes first. That user's batch scripts give way to a shuffle as their other jobs do.

## Records of reads as files

Eight tasks each read 1,500 files through `data`, which gave records of 100 KB. They were of two kinds.

| tried | result |
|---|---|
| Another user reads a record | Refused, by the job's folder of mode 700 |
| Each scheduler and each namenode is killed in turn, after seven tasks have committed | It publishes with eight attempts, and is up to date. A new name in the listed folder makes it stale. |
| The job fails and is resumed | It is up to date until one of the files changes |
| One of the files changes before the resume | Refused, with that file's name |

By the code, a record that is unavailable ends the attempt to publish, and one that is missing or altered gives "cannot tell".

## Sound jobs that are now stale

We compared the program with that from before these changes. Both errors are on the safe side, and the manual's rule covers them. `job run` exits 1 and asks for `--again`.

| the task | then | before | now |
|---|---|---|---|
| runs a Python script that imports its neighbour | A file is made and removed beside the script, as by an editor | up to date | **stale** |
| reads one file of a folder | The same happens in the local copy of that folder, which is imported again and so gets a new time | up to date | **stale** |

Jobs stayed up to date after an import of an unchanged tree, and after another file was rewritten by `import` or `put`. So did those that test for their own output's folder, also if the output is named through a link.

## Changed tests

These were read, and not run.

| test | as strict? |
|---|---|
| `check/staleness.rs` | It demands "stale" wherever it did. It no longer demands "current" if others changed a name in a folder at which a look ended, which is the new rule. That also excuses such a folder if a task went through it. Only `job-api`'s test demands the new "stale". |
| `a_pushed_run_counts_only_if_the_seal_names_it` | Yes. Its seeds and assertions are the same, and its victim has run the most maps. |
| the lagging worker | Yes. The counts are still exact. With 60 tasks the slow worker now gets none, as the rule gives, and a new case of 100 shows that it is still used. |
| the block manager's rig, `deb4d2b0` and `992f7d70` | Yes. The bound on rounds is the same, and a refusal still fails. No test expects an unfinished fsck. As before, `ask_again(..).is_none()` also holds for an answer that is only not ready at the first poll. |
| Python's, `a5906844` | Yes. The four that went were about `start_transaction`, which is refused, and a new one checks that. The others enter the transaction by hand. `test_a_block_commits_all_or_nothing` takes either refusal's words. |

## Planted bugs

We applied each to a copy of the source and read the result, but did not build it.

| | plants what it names? |
|---|---|
| `map_hides_patches` | Yes. Every page is called clean. |
| `map_outlives_its_base` | Yes. Every base has the same id. |
| 2, validation against decided batches | Yes, for a file's bytes. It also leaves sizes unvalidated altogether, as it did before the rewrite, so a check could find it by that alone. |
| 13, runs that are never saved | Yes. Sealed runs are not saved, nor are recomputed ones. Saves before the seal still work, and a reduce's failed fetch does not ask for those. |

## Not looked at

The workers' reports of CPU time and uploads, real slow machines, and filed reads on full disks or at a quota.
