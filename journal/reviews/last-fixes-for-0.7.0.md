# Independent tests of `0efe7ad2`, and of its fixes

CI refused `0efe7ad2` for [a test's own mistake](../bugs/upgrade-test-takes-the-schedulers-transaction.md), so 0.7.0 has [those fixes](fixes-for-0.7.0.md) and these.

Three independent tests of that commit found 20 bugs: 5 in the core and jobs, 4 in the operator's tools, 10 in Spark and 1 in Python. Five were losses.
About 36,500 transactions, 1,300 jobs and 5,250 scripts under 670 faults showed no lost commit, no part of an output and no effect applied twice. The load was 100 to 300, so they judged no promise about time, and the kernel could not delay or repeat packets.
[A comparison of the manual](weaker-promises.md) with that of 0.4.0 found six promises that had become weaker.

| fixes | finds | caused by the fixes |
|---|---|---|
| the mount | 4 | 1 |
| jobs and scripts | 7 | 5 |
| namenodes, snapshots, backups and copies | 6 | 3 |
| Python | 8 | 4 |
| Spark | 5 | 2, and 1 widened |
| the mends of Spark | 4 | 2, and 1 widened |
| the mends of the mount and of jobs | 5 | 1, and 4 widened |

Three fixes were undone: of [a cache's nested transaction](../bugs/cache-transaction-that-failed-commits-its-rest.md), of [a script that fails for an earlier loss](../bugs/script-fails-for-a-write-lost-before-it-began.md), and of [Spark's replaced files](../bugs/spark-cuts-a-replaced-file-at-its-old-length.md).
The mend of [an outage beside large snapshots](../bugs/datanode-outage-refuses-a-user-with-snapshots.md) and Spark's copying ahead of its commit were only read by their testers, and not tried.
These were kept with a new bug, since the old one was no better:

| fix | what it caused |
|---|---|
| a second search for mappings | [a program that keeps mapping starves a writer](../bugs/remapping-program-starves-a-writer.md) |
| ending a deadlock of appends | a wider window in which [appends change places](../bugs/opener-swaps-one-threads-appends.md) |
| asking the machine about links within an output | [many such links fail a sound one](../bugs/many-links-within-an-output-fail-a-machine-link.md) |
| asking scripts' disks for lost writes | [an earlier loss fails a script](../bugs/script-fails-for-a-write-lost-before-it-began.md) |
| the wait of Spark's filtered queries | [a stale cache](../bugs/spark-cached-query-misses-an-insert.md) is likelier, and [an insert can fail after its commit](../bugs/spark-insert-fails-after-its-commit.md) |
| judging a job's own `chmod` by inodes | [a hidden refusal](../bugs/own-chmod-hides-a-refusal-in-a-snapshot.md), and [a needless rerun](../bugs/job-is-stale-by-its-own-chmod-behind-a-replaced-link.md) |
| a failed exclusive step keeps its cores | [its retry waits for its helper](../bugs/exclusive-retry-waits-for-a-failed-pythons-helper.md) |
| following a clock back slowly | [failovers stop a schedule](../bugs/failovers-stop-a-schedule-after-a-wrong-clock.md) |
| `blocks` joins its transaction | [it names no datanode for new blocks](../bugs/blocks-names-no-datanode-in-a-transaction.md) |
| finding caches over wrappers | [writes stay refused with the oldest fsspec](../bugs/failed-cache-block-refuses-all-later-writes.md) |

## Changed checks

Independent readings found these at least as strict: the two unsteady tests, the tests that the fixes to jobs and to Python changed, and three changes to the fault rig. Its census of workers, like the old one, is not missed if it dies after its first sighting.

Two sentences of the manual changed without a change of verdict. A script whose disk loses a write during `scontrol requeue` ends `CANCELLED`, where R12 says `FAILED`; that state would need a new record in the scripts' log.
And the mount's guide now says that a file which is written afresh from empty has lost nothing, where it had an exception for emptied files.

## The night

`pactfs bench night --troubled`, built with the profile `quick`, ran alternately on an idle machine of 32 cores. All 40 outputs were right in every run.

| program | seconds | median | longest write stall, s |
|---|---|---|---|
| `caa620de` | 12.4, 11.7, 9.8, 11.2, 11.4 | 11.4 | 0.95, 0.74, 0.29, 0.74, 0.65 |
| `a90ebafb` | 11.3, 15.9, 14.6, 11.5, 10.2 | 11.5 | 0.31, 1.14, 0.81, 0.98, 0.30 |

It took 5% more CPU. Nothing was made faster since [the series that gave 14.1 s](fixes-for-0.7.0.md#the-night), so five runs do not settle a median. Over both series the medians are 11.3 and 13.0 s, and five of 0.7.0's ten runs took over 14 s, which none of 0.4.0's did.

## From 0.4.0

With a debug build of `6c5063c4`, folders that `caa620de` had stored opened whole, after a clean stop and after a crash. `verify/upgrade --hold 4` from it passed. With the usual `--hold`, the night ended before the upgrade had, which the check reports as its own failure.

## Leads with no script

- If the disk of a worker's `TMPDIR` is shut down, work that never uses it fails. Seen once, and new.
- After a restore of the metadata, `job run` of a `keep_going` job says to resume, and `job resume` says to run it again.
- `export` leaves out a file in its top that has its token's name. An `import` from a mount into a folder below its own source did not end in 40 s.
- `python x.py > mount/out` over a quota exits 0, since only `close` reports it.
- By reading: an `admin backup` that fails late leaves a listed backup with no file, which `--keep` counts. Repointing a linked target during `prune` may delete manifests.
- By reading: Spark's writes in Hive's formats are probably not atomic, and several static `INSERT OVERWRITE` clauses into one table lack the guard against a rival.
