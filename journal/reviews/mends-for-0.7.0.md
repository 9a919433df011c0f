# Independent tests of `32db7057`, and of its fixes

CI refused `32db7057` for [a test's own race](../bugs/test-walks-a-folder-that-changes.md), so 0.7.0 has [those fixes](last-fixes-for-0.7.0.md) and these. No stored or wire type changed.

Three independent tests of that commit found 25 bugs: 6 in the core and jobs, 11 in the clients and 8 in the operator's tools.
About 7,800 transactions, 320 jobs and 400 scripts under 190 faults showed no lost commit and no wrong output. The load was 150 to 370, so they judged no promise about time.
They did not try S3, Spark, Snakemake or `--all-users`.

| fixes | finds | caused by the fixes |
|---|---|---|
| scripts, backups and upgrades | 5 | 2 |
| their mends | 4 | 1 |
| the mount and commands | 2 | 1 |
| jobs | 3 | 2 |
| namenodes and snapshots | 3 | 1 |
| Spark and Python | 6 | 2, and 1 widened |
| the last mends | 5 | 3 |

The fix for [Spark's cached queries](../bugs/spark-cached-query-misses-an-insert.md) was undone. These were kept with a new bug, since the old one was worse:

| fix | what it caused |
|---|---|
| a job's own `chmod` hides no refusal | [a long job that does so is stale](../bugs/long-job-is-stale-by-its-own-chmod.md) |
| correcting `job logs` | [a line can lose its stderr](../bugs/corrected-line-loses-its-stderr.md) |
| a schedule's wait goes on through failovers | [users' snapshots can last longer](../bugs/clock-set-back-prolongs-users-snapshots.md) |
| syncing a removed file's spill | [it can stay unreadable](../bugs/emptied-scratch-file-with-little-data-stays-unreadable.md), and [needs `$TMPDIR` again](../bugs/emptied-scratch-file-needs-tmpdir-again.md) |
| refusing a script's unreadable `--cluster` | [its submitter's own can be refused](../bugs/script-refuses-its-submitters-own-cluster-flag.md), and [so can a piped key](../bugs/script-refuses-a-piped-key-that-it-would-use.md) |

Two rules of the manual changed. After a clock goes back, a schedule with a period of over two days waits for that period and two days more, where it waited two days.
And a user who is over the bound on snapshots now waits out a datanode's maintenance.

## The promises

An independent check of `d21c9775` made 329 faults, with old or empty disks, rot, power cuts and jumps of clocks, under 25,458 transactions, 737 jobs and 1,437 scripts. It found no loss and no wrong answer.
One alarm, for a lost signal (R7), was judged false from the logs: the script had ended while its worker was cut off. A namenode's death stalled writes for at most 0.09 s, and a pause or a cut for 0.62 s, which is B12's figure for an overloaded machine.
It did not reach B20, B23, T17, T31, upgrades, backups or connectors. Later commits change only how a script's `--cluster` is checked, and two cases of backups.

## Changed checks

The readings of [the program's tests](../runs/unsteady-program-tests.md) and of [the other suites](../runs/unsteady-scripts-and-suites.md) changed about 25 tests and scripts. Their changes were read again, by other than their authors. These allow more than they did:

- Three tests accept a refusal or a wait that is by design: `EBUSY` while another mount goes on writing, a commit that is put off, and an unmount that outlasts `down`.
- `rm -rf` in two tests would not notice a file that had never been there.
- More scripts of open bugs are marked as races, and `bugs/run` gives any other three tries to show its bug. One that cannot tell still fails at once.
- Half of one test of the mount has become [the script of an open bug](../bugs/starved-mount-shows-zeros-in-a-growing-file.md). No independent reading has checked that.
- The mount's model passes over [one more case of `ESTALE`](../bugs/own-overwrite-then-append-fails-readers.md), which is listed as a bug. It then held for 200 new seeds, and in its final form for 60 with no faults.

## The night

`pactfs bench night --troubled`, built with the profile `quick`, ran alternately on an idle machine of 32 cores. All 40 outputs were right in every run.

| program | seconds | median | longest write stall, s |
|---|---|---|---|
| `32db7057` | 18.3, 14.5, 16.5, 9.5, 13.1, 14.9 | 14.7 | 1.84, 1.32, 1.26, 0.28, 1.04, 1.44 |
| `1af45c0c` | 11.3, 10.0, 15.4, 13.4, 12.1, 9.9 | 11.7 | 0.40, 0.29, 1.20, 1.21, 1.19, 0.30 |

The ranges overlap, and nothing was made faster, so this shows only that the fixes cost the night nothing that six runs can see. No other cost was timed.
In one run each on a busy machine, users who flooded the coordinator made 23% to 47% fewer commits with [spare permits](../bugs/slow-batch-turns-other-users-away.md). That may be noise.

## Leads with no script

- `job logs` is corrected only when a job publishes, so that of a failed job can still show two attempts as `committed`. Beside nodes of 0.6.0, 26 of 207 published jobs did.
- A killed worker could not listen again for up to 17 s, four times.
- `txn.at(s).read` raised `Unavailable`, and its transaction still committed. An appender's `truncate` cut its transaction's other appends with no conflict.
- Reading through `blockcache` raised `AttributeError`.
- By reading: the backup's scratch map and an atomic script's copies of its logs have no checksum. A relative name for the submitter's file is still excused after `cd`.
