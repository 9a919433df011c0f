# An independent test of narrowed pins, transactions' memory and resumed jobs

The code was read, and then probed through the commands, on local clusters. Four wrong answers were found, all in what `data` shows a resumed job.

## A resumed job's `data`, and `--accept`

59 cases ran as an administrator and as an ordinary user, with the same results. In these four the resumed job publishes:

| name | the job has | others then | `data` shows |
|---|---|---|---|
| `resumed-data-hides-write-through-link` | replaced a file by a link to its copy | write to it, by either path | the old bytes |
| `resumed-data-hides-removal` | replaced a folder, and put a file of the same name in the new one | remove that file | the old file |
| `resumed-data-hides-swap-behind-link` | moved a folder, and left a link | put an older folder in place of the moved one | the old bytes |
| `resumed-data-hides-chmod` | written a file, or moved its folder | set its mode | the old mode |

Only in the third is the job stale afterwards. If a job points a link elsewhere, and others write to the new target, it is shown the old target. That was not counted as a bug.

All 18 ways of moving, removing or replacing files that others left alone were shown rightly. Two more, moves into `$PACTFS_OUT`, are refused by design.
In 12 cases `--accept` excused no other path and no later change. Those were judged by exit status.

## Narrowed pins

Seven jobs of an ordinary user waited while their inputs were removed, rewritten and moved. The inputs included symbolic and hard links, clones, gzip, and a file of 1,501 appends.
One job sorted by range, one was chained, and one was resumed on a replaced input. Every output was exact in four runs. Three of those killed the coordinator, the scheduler and the worker.
A named snapshot and a slow reader stayed whole. `cat`, `get`, `cp`, `export` and `blocks` refused the files that were not kept.
Three runs were of a build from just before the change was merged.

## Transactions' memory

With `--transaction-memory 512KiB`, ten clients made 39 commits and lost 27 conflicts, through 141 evictions and 6 kills or pauses of the coordinator. None hung, lost an update, or committed twice or in part.
Idle transactions that were evicted still conflicted on a file, a missing name, a listing and a failed `mkdir`. One under `run --mount` kept its unlinked file and its SQLite database.

A replay moves the modification time that `stat` gives for a folder which the transaction has made. Those times are advisory.

## Not checked

Inputs of over 1,024 files, whether compaction ran under a narrowed pin, two narrowed pins at one position, nodes or clients of 0.2.0, several users or jobs short of memory, and `--task-accounts`.
