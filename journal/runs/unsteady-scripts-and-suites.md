# Unsteady scripts of open bugs, and tests of the integrations

We read the scripts in `bugs/open` and the suites that `scripts/test` runs besides cargo's. Each script then ran four times while its nodes, its mounts or its own processes were stopped at random, for up to 5 s.
The Python suite ran in shuffled orders, with the garbage collector off, frequent, or run after each test.

| test | failures | cause | change |
|---|---|---|---|
| The engines' pipeline | At once, under a parent that reaps promptly | It killed a worker's executors after `cluster kill` had ended them. That succeeded only until init reaped them, which can take 2 s. | It does not kill them again. |
| `test_a_file_or_a_writer_that_is_collected…` | 18 of 100 runs of two cases, with frequent collections | [A bug](../bugs/dropped-file-in-a-cycle-can-go-unreported.md), which an automatic collection at one moment brings out. | Only the test's own collection runs. A new test, expected to fail, forces that moment. |
| `test_a_viewer_sees_no_secrets…` | 1, with the collector off | Reasoned: the dashboard lists the five oldest transactions, and other tests leave theirs on the shared cluster until they are collected. | It has its own cluster. |
| `schedulers-clock-forgets-ended-jobs` | Exit 0 in 2 of 6 plain runs | It killed the scheduler once the job had published, which can be before its end is saved. The next one dated it by the right clock. | It waits for the end to be saved. |
| `job-logs-calls-a-map-and-its-duplicate-committed` | Exit 0 in 1 of 6 plain runs | The duplicate must finish while the first commit waits. | It says that timing decides. |
| `paused-mount-loses-open-files-bytes` | Exit 0 in 3 of 4 | Reasoned: the session's 20 s begin again when the namenodes stall. | The same. |
| `append-outlives-a-later-truncation`, `opener-swaps-one-threads-appends`, `draining-datanode-lets-snapshots-fill-the-disks` | Exit 0 in 1 of 4 each | Each needs two things to overlap. | The same. |
| `service-discards-a-killed-afreshs-draft`, `lost-workers-script-keeps-zeros` | None | Each started a process that needs what one that it had just killed may still hold. | They wait for its end. |
| `rollback-that-no-datanode-heard-of` | None | It copied the namenodes' folders before all their threads had stopped. | It waits for that. |
| `late-datanodes-and-new-secrets-revive-a-key`, `failed-close-commits-beside-another-appender`, `finalize-passes-a-silent-old-worker` | None | A sleep, or a second look, stood for an event in the set-up. | They wait for the event. |
| `own-appender-gives-an-opener-a-stale-descriptor` | Exit 2, when the namenodes stalled for 5.5 s | Its mounts gave up after 5 s, with `EIO`. | They wait for a minute. |
