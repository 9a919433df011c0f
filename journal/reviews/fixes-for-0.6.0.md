# Independent tests of 0.5.0, and of its fixes

Three independent tests of `0435bf22` found 40 bugs: 9 in jobs and scripts, 21 in the clients and 10 in the operator's tools.
About 525 faults under a checker of their own lost no confirmed commit. Each area's fixes then had a test of their own.
[The bugs](../bugs/README.md) has the finds. What is open is in [the README](../../README.md#open-bugs).

| fixes | finds, and how many the fixes had caused, in each round |
|---|---|
| quotas, the audit log and `srun` | 4 (2) |
| namenodes | 5 (2), 1 (1) |
| blocks and snapshots | 4 (1) |
| the mount | 12 (9), 4 (4) |
| jobs and scripts | 4 (4), 2 (0) |
| backups and moving data | 7 (5) |
| Python, Snakemake and Spark | 9 (9), 7 (4) |

So most finds came from fixes. Those that were undone are listed as open again, with what was tried.

## Mends that have had no independent test

`d6a10f79` (namenodes), `892eaf09` (coding and shedding), `51f72df7` (backups and imports), `3d40294e` (the audit log), `26a11151` (`srun`),
[a writer's second look for room](../bugs/old-news-of-a-full-disk-fails-a-stream.md), and the last mends of
[`srun`](../bugs/step-runs-another-program-or-gets-an-old-value.md), [locks](../bugs/lock-fails-for-an-unrelated-log.md) and Python's caches.

These tests were never seen to fail without their fixes:

- the audit log's own, and those of the namespace's folder quotas, though their bugs' scripts were
- `a_copy_from_a_snapshot_that_fails_in_a_replay_bars_the_commit`
- `a_new_coordinator_lends_no_room_before_it_has_measured_any`
- `so_does_a_submission_that_is_on_its_way`, and those of write tickets without a warrant
- `an_import_whose_every_batch_is_refused_exits_1`, and the unreadable pack of `--afresh`
- the last three of Python's caches and Snakemake
- that no copy goes while fragments are crowded, and that `cluster start` waits for a dying node

## The night

`pactfs bench night --troubled`, built with the profile `quick`, ran alternately on an idle machine of 32 cores. All 40 outputs were right in every run.

| program | seconds | median | longest write stall, s |
|---|---|---|---|
| `caa620de` | 11.5, 10.8, 9.9, 9.1, 10.7 | 10.7 | 0.96, 0.98, 0.39, 0.27, 0.72 |
| `04ef8b9f` | 9.2, 13.8, 12.6, 12.6, 11.6 | 12.6 | 0.30, 1.37, 0.93, 0.98, 1.25 |

That is 18% slower, where [0.5.0](fixes-for-0.5.0.md#the-night) was 16%. The cause is still not known.

`verify/upgrade` passed from `0435bf22` to a debug build of `92ab8fa7`.

## Leads with no script

- A file that is written both before and under a lock may lose the earlier write too after a pause, with an error.
- On a mount, a reader of a log got `ESTALE` while three others only appended. `listdir` gets it while its folder is made again.
- Through a cache, `open(f.name)` after a write, and `f.commit()` within the cache's transaction, now raise.
- A false alarm of a rollback from two datanodes' keys now also stops the reads of users whom they call revoked.
- A publication may wait without end for a count that full namenodes have stalled.
- A job that a restore has failed still advises `job resume`.
- An attempt with no files in its working folder is not stopped for that disk being full. One trial showed no harm.
- Large arrays can push others out of `sacct`. A losing attempt's line can be lost in a takeover (J24), and J30's wait still has a limit.
