# Checks of every promise

These are the runs behind [the list of promises](../../docs/internals/promise-list.md), the failing ones too. They were made independently of the program's code unless it says otherwise, with release builds.
All were on one machine of 32 cores that was busy with builds and tests. *Load* is its load average over a minute, lowest and highest.
Unless a note says so, no breach below was one that starvation explains.

## After the last fixes for 0.8.0

These had a `quick` build of `8a1b122b`, at a load of 45 to 168. The Python package was of `a47df4fc`, six commits older. Both seeds had their flags [below](#after-the-last-change-to-the-program), and `--fast-paths --gateways`. Each ran once.
Neither found a loss or a wrong answer.

| seed | length | result |
|---|---|---|
| 18201 | 30 min, 75 faults, 126,491 transactions | All 43 verdicts held. One PUT was refused as expired after [a jump of the coordinator's clock](../bugs/coordinators-clock-ends-keys-and-links.md), which the judge excuses. |
| 18202 | 30 min, 97 faults, 90,939 transactions | **Broke `progress` 68 times, `queries` 22 times and `patches` once.** The other 40 held. |

- **Two were [the interrupted retirement](../bugs/interrupted-change-of-namenodes.md)**, which is open: a stall of 184 s, and the command's failure. All nodes lost power while the dead nn3 was being retired, and a view formed 2 s after nn3 was started again.
- **87 were a bug of the recorder's Python client.** Each is a request with no reply in 150 s, and they include all of `queries` and `patches`. That client was paused while it printed a long reply. With `PYTHONUNBUFFERED` set, Python then drops the rest of the line,
  and the broken line ended the recorder's thread that reads replies. A program of one `print`, with no pactfs, does the same. 86 name that client. The read of `patches` names none, but began 0.3 s before the pause.
  So the Python package was judged for only the first 15 minutes, and faults that hit that client afterwards tested nothing.
  The client now writes through a buffer, which changes no judge or limit, and was read independently. The seed has not been run since.
- **Two were stalls of 2.5 and 3.7 s under one fault, and seem to be the recorder's.** The probes that ended them were sent late, and answered in under 0.04 s. Meanwhile 23 and 30 other writes were acknowledged, and the view did not change.
  The load was about 100. A probe that fails is not recorded, so one in between is not ruled out.

A copy of that record, cut before its last reads, broke `durable`, `fresh` and `serializable`. The judge needs those reads to place the last writes. We read two of those cases: both writes were there, and neither reader's range overlapped them. The whole record holds all three.

| also run | result |
|---|---|
| 14 acceptance checks | 13 passed, that of batch scripts in all 18 parts. `released-folders` found all of 0.7.0's files as they were after a clean stop, and then stopped at "cannot tell". So its resumed jobs and its crash were not reached. |
| 50 scripts of open bugs | 48 showed their bug. `killed-step-under-timeout-writes-on` and `full-namenodes-refuse-a-removal` missed their race. |
| 282 reproductions of mended bugs | 274 exited 0. The others are the first eight of [the table below](#acceptance-checks-and-older-reproductions), which are out of date. |

## Before the last fixes for 0.8.0

These had a `quick` build of `e3b0942d`, at a load of 50 to 270. The flags of the two seeds are those [below](#after-the-last-change-to-the-program).

| seed | length | result |
|---|---|---|
| 18201 | 30 min, 71 faults, 142,154 transactions | **Broke `upgrade`**, by the judge's fault: it still expected format 7. The other 36 verdicts held. |
| 18202 | 30 min, 149 faults, 109,367 transactions | **Broke `progress`, `waits` and `scripts`.** The other 34 held. |
| 19011, as 18201 with `--fast-paths --gateways` | 18 min, 64 faults, 70,880 transactions | All 43 held. |
| 19012, as 18202 with the same | 18 min, 94 faults, 65,138 transactions | All 43 held. |
| 19013, with those two and only corrupt datanodes and jumps of the coordinator's clock | 2.6 min, 24 faults | **Broke `links`**: [a wrong clock ends them](../bugs/coordinators-clock-ends-keys-and-links.md), which is open. The judge now excuses the refusals. |
| 19002, with only changes of namenodes, and kills and jumps of the coordinator | 3 min, 22 faults | **Broke `progress` and `waits`**, as 18202 did. |
| 19001 and three runs of seed 19005, to try the new loads and to count | 1 to 2 min each | held |

No breach is put down to load.

- **`progress`, five times.** All came from two [interrupted retirements](../bugs/interrupted-change-of-namenodes.md), which is open: two stalls of about 185 s, the two commands, and a race between mounts that lay within the second.
- **`waits`, twice.** In those outages a call on a mount [gave up with an earlier one](../bugs/call-on-a-mount-gives-up-with-anothers.md). That is mended.
- **`scripts`, once.** An atomic script [failed for its worker's full disk](../bugs/atomic-script-fails-on-a-full-worker.md). That is mended.

With both mends, seed 19002 met the same outage, and broke only `progress`. The checker wrote them, so they have had no independent check.

### What the recorder reaches of 0.8.0

We counted in a scratch build, over two minutes of faults each. Both runs were of seed 19005.

| | `--disks` | `--racks --streams --fast-paths --gateways` | judged by |
|---|---|---|---|
| answers from leased folders; commits that waited for a recall | 7,847; 628 | 113,223; 585 | `leases` |
| queries that a member answered | 26,880 | 30,995 | `queries`, `leases` |
| commits of patches; of those, with 64 ranges or more | 1,679; 0 | 1,240; 18 | `serializable`, `patches` |
| folds; steps before a last one; steps that gathered | 10; 0; 0 | 13; 5; 4 | the same |
| pieces that datanodes passed on to readers; parts that they took from each other | 5,937; 0 | 0; 5,367 | `bytes` |
| keyed sums | 114,242 | 87,228 | `bytes`, `repair` |
| creates whose answer a mount foretold, in two shorter runs | 0 | 695 | `unpacked` |

So the old load reached leases, members, small patches and routes, but no fold of several steps, no deferred create and no gateway. It excused every conflict of a mounted append, and never kept a file open to write on two mounts.
The two long seeds judged 5,270 tries of rights under an ACL. Neither corrupted a datanode's bytes this time; seed 19013 did ten times, and all 506 copies that `fsck` found were mended.

Each new judge has unit tests on doctored records. These bugs were planted too:

| planted bug | found as |
|---|---|
| 42, a holder that outstays its term | `leases`. Our first watcher **missed** it: one look that waited for the cluster kept the others from the cache. |
| 43, a fold that ends early | `patches` |
| 44, a condition that is not validated | `objects` |
| A gateway ignores a link's pin. | `links`, as a refusal by the coordinator |
| A member does not wait to catch up. | `limits`, by a scheduler's stale read |
| A member does not confirm its view. | **missed** in 1.6 min |
| both of those | `leases`, `waits` and `jobs` |

`queries` itself found none of the last three. Its windows are too short for a recorder in Python, so members rest mostly on the simulator.

### Acceptance checks and older reproductions

Of the 14 acceptance checks 13 passed, that of batch scripts with Toil, Snakemake and Cromwell. `released-folders` stops where it submits a job of 0.7.0 again, which 0.8.0 refuses as "cannot tell". A copy that expects that refusal passed.

Of 282 reproductions of mended bugs, 272 exited 0. None of the other ten is a regression.

| script | why not | a changed copy, or another try |
|---|---|---|
| `open-file-stays-stale`, `mapping-stays-stale` | A reader keeps its version, as it did in 0.7.0. | |
| `fsspec-commit-publishes-half-a-file`, `python-run-commits-without-a-file` | A commit refuses an open file, as it did in 0.7.0. | |
| `ctrl-c-swallows-later-writes` | `start_transaction` is refused. | Its other three ways passed. |
| `spark-failed-save-as-table-loses-table` | `saveAsTable` no longer overwrites. | The table is kept. |
| `spark-overwrites-of-new-partition-add-up` | It lacks `manageFilesourcePartitions=false`. | passed with it |
| `damaged-sort-spill-is-published` | A sort has more memory, so nothing was spilled. | passed with `--memory 512MiB` |
| `snakemake-chmod-undoes-other-rule` | Snakemake was not on our `PATH`. | passed, unchanged |
| `one-users-tasks-abort-each-other` | Its 300 s ran out at a load of 170, with 282 of 300 tasks done and none aborted. | passed in 165 s, allowed 550 |

## After the last fixes for 0.7.0

These had a debug build of `21fcb935`. One change to scripts was undone afterwards, and Spark's connector changed.

Seed 18201, with the flags below, **broke `repair`**, so the rig dealt no more faults after 12.8 of its 30 minutes: 25 faults, 76,013 transactions and 1,296 jobs. The other 36 verdicts held, `alive` among them, though nine had nothing to judge.
After disk errors on a datanode, one `fsck` passed the recorder's 150 s. The next took 118 s, and found 1 block of 19,882 short of a copy, and none missing. The last, with the load ended, was clean.
The load was about 100 then, and the machine's host withheld 30 to 48% of its time. We infer that this slowed `fsck`, and that the block was new. But `fsck` does not name it, so a block that stayed short for 270 s is not ruled out. The run was not repeated.

Seven runs of other recorders, with 160 faults, 1,294 scripts, 223 jobs and about 8,600 transactions, lost nothing and gave no wrong bytes. They found [a wrong line in `job logs`](../bugs/job-logs-calls-a-map-and-its-duplicate-committed.md).
One checker raised two alarms, on histories that proved serializable when read. All these records reached 136 of 374 promises, many only in part, and none reached Python, Snakemake, Spark, backups, copies, schedules or `srun`. Seed 18202 was not run.

## Among the fixes for 0.7.0

`verify/faults/run --minutes 30 --racks --harsh --operations --streams`, seed 18201, ran on `ac9b14b6` at a load of 60 to 170, with the tightened judges: 57 faults and 100,866 transactions. It was run by an author of the code.
`progress` and `streams` held, which this seed had broken before. It **broke `alive`**: under errors on every namenode's disk, [all three aborted](../bugs/namenode-aborts-on-a-read-error.md). The other 36 verdicts held.

Seed 18202, with its flags below, ran on the same program with 0.6.0's Python package, at a load of 60 to 210: 108 faults and 55,289 transactions. 35 verdicts held.
It **broke `progress`** 10 times. Three were [the interrupted retirement](../bugs/interrupted-change-of-namenodes.md): a stall of 187 s, the command's failure, and a call on a mount that waited meanwhile. Six were stalls of 2.5 to 6.2 s under one fault, and one was a slow worker that was not named.
It **broke `apart`** 47 times, because [the Python package read the size of a file as it opened it](../bugs/python-open-conflicts-on-the-size.md).

The same seed and flags then ran for 5 minutes on `0efe7ad2` with that fix, at a load of 140 to 240: 20 faults and 15,755 transactions. `apart` held, and of 38 blind transactions that wrote through a file object none lost a conflict.
It **broke `progress`** 4 times: twice by the retirement, once by a stall of 3.8 s, and once by a slow worker that was not named. The other 36 verdicts held. No judge or limit was changed.

- **The short stalls seem to be the recorder's.** A stall is the gap between two recorded probes. In each of the six, 12 to 37 other writes were acknowledged, and for the three whose logs were read no namenode left the view. Probes now note when they were sent.
  In the second run's stall the write took 0.24 s, and the other 3.55 s passed before the recorder sent it. That the first run's were alike is an inference.
- **The slow worker was only about three times as slow**, by the medians of its attempts: 2.6 to 4.0 times the others'. A worker is named after five attempts in a row take over three times as long as expected.

After `lanes.py` was split, `outside` ran twice on `0efe7ad2` with that fix and seed 7.

| flags | length | load | result |
|---|---|---|---|
| `--impatient` | 134 s, 23 faults | 143–181 | **Broke J13 and J2**, by [a repeated submission](../bugs/repeated-submit-fails-the-next-job.md). Three lanes died, since that Python lacked `memfd_create`; they no longer use it |
| none | 303 s, 95 faults, 76,203 operations | 104–187 | held. `doctor` found 24 of its 25 spoilings, and the record had nothing for the other to spoil |

At a load of about 200, `others_commits_pass_a_users_queue_of_long_ones` failed once: the other user's session was refused as "overloaded". The admission of requests was as in 0.6.0, and [has been mended](../bugs/slow-batch-turns-other-users-away.md).

## With 0.6.0

Seed 18202, with the flags below, ran on `2005ecfe` at a load of 50 to 110. Its 18th fault was a power cut during the retirement of a dead namenode, and [writes waited](../bugs/interrupted-change-of-namenodes.md) until the run was stopped. It was not judged.
The rig now starts that namenode again once it has recorded the breach, so that the rest of such a run tests something.

The 13 acceptance checks of one program passed. So did the 181 older reproductions that need no Python package and still apply.

## Among the fixes for 0.6.0

`verify/faults/run --minutes 30 --racks --harsh --operations --streams`, seed 18201, ran on `f1aeaddc` at a load of 50 to 130: 81 faults and 223,120 transactions.
`progress` held, and so did the removal that this seed had broken. But it **broke `streams`** twice: two writers were refused because the namenodes were too full, which we take to be the interlude in which a user fills them.
Every other verdict held. Nothing has been changed for it. The judges were still those from before [they were tightened](../reviews/strict-checks.md). Seed 18202 was not repeated in full.

## Before 0.4.0 was released

Five runs on `4255f82c` were **cut off by a restart of the machine, and have no verdict**: `verify/faults/run` on seeds 17401 and 16102, `outside` on 17403, `verify/upgrade` from 0.3.0, and planted bug 38 on 17303.
Each is made again below. The acceptance checks of backups, restoring, disks and released folders were reported to have passed on that commit.

The recorders had builds of the `quick` profile unless a row says otherwise. The simulator, the Python package and 0.3.0's program had `dev` builds.

| commit | check | seed | length | load | result |
|---|---|---|---|---|---|
| `895322c1` | `verify/faults/run --namenodes --backups --snapshots --racks` | 17401 | 14.3 min, 86 faults, 201 points, 238 diffs | 56–113 | **Broke `progress`** (1) |
| `895322c1` | `verify/faults/run --scripts --disks --block-size 256KiB`, which had lost blocks on `79311b0b` | 16102 | 14.3 min, 93 faults, 1,465 scripts | 56–113 | held |
| `895322c1` | `outside --near` | 17403 | 5 min | | **stopped** to lighten the machine, with no verdict |
| `895322c1` | `outside --near` | 17403 | 903 s, 286 faults, 279,660 operations | 38–107 | held |
| `895322c1` | `verify/faults/run --racks --streams --restarts`, which had broken `progress` on `315db454` | 17101 | 9.5 min, 62 faults, 322 streams | 38–107 | held |
| `895322c1` | `verify/faults/run --harsh --operations` | 17402 | 9.1 min, 48 faults | 39–107 | held |
| `895322c1` | `verify/faults/run --python` | 18101 | 8 min, 69 faults | 48–88 | held |
| `895322c1` | `verify/faults/run --racks --harsh --operations --streams` | 18102 | 2.2 min, 15 faults | 48–93 | held |
| `895322c1` | `verify/upgrade` from 0.3.0's program | 1 | 1,206 tasks | 52–60 | passed, with no attempt lost |
| `895322c1` | the simulator | 300 from 18110000; `--jobs` 200 from 18120000; `--members` 100 from 18100000; `--reads` 40 from 18130000; `--cramped` 60 from 18140000; `--streams` 100 from 18150000; `--scattered` 60 from 18160000; `--batch` 100 from 18170000; `--coding` 80 from 18180000; `--fragments` 200 from 18190000; ten that once failed | | | held |
| a `dev` build with the mend of (1) | `verify/faults/run --scripts --disks --backups --snapshots --namenodes --restarts`, with only changes of namenodes, maintenance and a crash of four machines | 18103 | 8 namenodes replaced, 23 points | 46–107 | held |

1. **A `node retire` that was killed could not be run again**, against O30. It had retired nn7 and saved the folder of keys, and 380 further tries said "nn7 is not a namenode".
   The rig then added no successor, so it twice found the cluster not whole. Nothing was lost, and every other verdict held.
   `17eb02da` [mends it](../changing-namenodes.md). The checker wrote that mend and its test, so those lines have had no independent check. Where a kill lands is chance, so only that test is sure to reach them.

Seed 12502 of `outside` was not run again. The sections below have it on the new mount, and M6 held each time.

### After the last change to the program

| commit | check | seed | length | load | result |
|---|---|---|---|---|---|
| `b1b5e2c7` | `outside --near` | 18203 | 1,804 s, 470 faults, 529,454 operations | 23–144 | held |
| `b1b5e2c7` | `verify/faults/run --racks --harsh --operations --streams` | 18201 | 29.8 min, 91 faults, 298,179 transactions | 23–144 | **Broke `progress`**, once (2). Every other verdict held |
| `b1b5e2c7` | `verify/faults/run --scripts --disks --backups --snapshots --namenodes --restarts --python --block-size 256KiB` | 18202 | 2.5 min of faults, of the 30 that were meant | 23–144 | **Writes waited for 36 minutes** (3). It was stopped before its last audit, and not judged |
| `b1b5e2c7` | the same, once the rig followed that advice | 18202 | 25.1 min, 180 faults | about 70 | **Broke `backups` and `progress`**: one `backup verify` of 99 [died of `SIGSEGV`](../bugs/command-crashes-detaching-a-thread.md). Every other verdict held. Run by an author of the code |
| `b1b5e2c7` | the same without `--namenodes` | 18204 | 29.8 min, 168 faults | about 70 | held. Run by an author of the code |
| `b1b5e2c7` | the simulator | as many of each kind as above, from 18200000 to 18290000; ten that once failed | | | held |

2. **A user who had filled the namenodes could not remove his tree**, just after he had deleted his snapshot. The refusal said that a snapshot, job or open transaction still saw the files, and that nothing was changed.
   We first suspected the long transactions of `--streams`, but those were older than the tree. The record has three jobs that began after the tree's first second, and ended after the refusal. Such a job pins the tree.
   By the code that refusal needs such a pin, and the runbook describes it. So the interlude demands more than the design gives, and O11 had left that exception out. The interlude is unchanged, and the run was not repeated.
3. **The rig killed nn3 for good, and cut every node's power before `node retire nn3` had finished.** A cold start waits for a namenode that may hold commits, and `status` advised `admin declare-lost nn3`. The rig only repeats `node retire`.
   When we gave that command by hand, the cluster was writable 4 s later, and `fsck` found nothing missing and the name-replicas in agreement.
   The rig now follows that advice. An independent reading found our first version less strict, since it would also have rescued a failed eviction. As that reading proposed, it now does so only after a power cut on all nodes has ended.
   A run with the first version was stopped within a minute.

### Planted bugs that had not been seen to fail

Bug 38 had been missed, and we found no run of bug 26 in the journal. Both patches were applied together to `895322c1`, and had 4 minutes of `--backups` on seed 17303, at a load of 48–88.

| planted bug | found as |
|---|---|
| `26-old-executor-leaves-early` | `restarts`, for all 4 tasks |
| `38-backup-goes-by-size` | `backups`, 36 times |

So each addition has now caught a bug: upgrades (24), users' quotas (22), revocation (23), the mount and its locks (25, 27 to 29), streams (30), supervisors (26), scripts (31 to 33), coding (34, 35), maintenance (36),
several disks (37), backups (38), snapshots (39, 40) and changing namenodes (41). The other patches still apply, and were not run again. No recorder reaches folders' quotas, or a restore of the metadata.

## As the last features of 0.4.0 landed

The records of these first runs were lost. They are here as they were reported, and we have not seen them.

| commit | check | seed | length | result |
|---|---|---|---|---|
| `47d7e788` | `verify/upgrade` from 0.3.0's program | | | passed |
| `47d7e788` | `outside` | 15602 | 811 s | held |
| `47d7e788` | `verify/faults/run --scripts --disks` | 15701 | 6 min | held |
| `47d7e788` | a run whose flags were not reported | 15601 | | **did not start**, for a clash of names |
| `79311b0b` | `verify/faults/run --harsh --operations` | | 10 min | held |
| `79311b0b` | `verify/faults/run`, on a seed that had broken `reclaim` | 15402 | | held |
| `79311b0b` | `outside` | 12502 | | held |
| `79311b0b` | the simulator | 1,470 seeds | | held |
| `79311b0b` | `verify/upgrade` from 0.3.0's program | | | passed |
| `79311b0b` | `verify/faults/run --scripts --disks --block-size 256KiB` | 16102 | 10 min | **Lost blocks**, when [the last machine](../last-machine.md) was wiped |
| `79311b0b` | three runs of 30 minutes | 16301 to 16303 | | **stopped unfinished**, and not judged |

Below, `315db454` was a release build for the recorders. All others were `dev` builds, as was the simulator. A *draft* is a feature as its author had it before it landed.

| commit | check | seed | length | load | result |
|---|---|---|---|---|---|
| `315db454` | the simulator | 300 from 17110000; `--jobs` 150 from 17120000; `--reads` 40 from 17130000; `--cramped` 60 from 17140000; `--streams` 100 from 17150000; `--scattered` 60 from 17160000; `--batch` 100 from 17170000; `--coding` 80 from 17180000; `--fragments` 200 from 17190000; ten that once failed | | about 50 | held |
| `315db454` | `verify/faults/run --racks --streams --restarts` | 17101 | 4.1 min, 15 faults | 36–67 | **Broke `progress`** (1) |
| `315db454` | `outside --near` | 17102 | 246 s, 64 faults, 69,756 operations | 41–108 | held |
| `315db454` | `verify/faults/run --harsh --operations` | 17103 | 4.5 min, 23 faults | 77–103 | held. Its rot met 41, 2 and 1 places in the three stores |
| `315db454` | `verify/faults/run --only "sick worker: ten"` | 17105 | one scene | 51–77 | held |
| a draft | `verify/faults/run --namenodes`, only its interludes | 17201 | 12 namenodes replaced | 29–47 | held. No command failed, so some are now killed or given less time |
| a draft | `verify/faults/run --snapshots` | 17202 | 1.6 min, 16 faults, 46 snapshots read, 16 diffs | 44–56 | held |
| `f4038e0a` | `verify/faults/run --backups --snapshots` | 17203 | 3.5 min, 28 faults, 41 points, 159 snapshots read, 64 diffs | 39–107 | **Broke `progress`** (1) |
| `315db454` | the same scene of a slow worker, with the rig mended | 17105 | one scene | about 45 | held |
| `315db454` | `verify/faults/run --harsh --only "stale pages"` | 17104 | one scene, of 51 pages | 45–63 | held |
| shortly before `4a0d3adc` | `verify/faults/run --namenodes --backups --snapshots --racks`, with kills of coordinators, power cuts and old disks | 17204 | 1.5 min, 14 faults, 3 namenodes replaced, 19 points, 21 diffs | 75–132 | held |

1. **A worker that was "ten times slower" was not named within 90 s.** Jobs went on ending with the right output. In 17203 it was named a little later. A worker is `slow` after five attempts that take three times as long as expected.
   We first guessed that the kernel did not list children, so that tasks were not stopped. It does. The record now has each attempt's time, and in 17105 the worker's tasks took only 3.3 to 3.9 times as long as the others'.
   The rig stopped them from a thread that waits for Python's lock at every call. It now uses a process. They then took 6.9 times as long, and the whole scene 13 s.
   That the two failures came of this is an inference, since their records have no times.

But for 17204, the runs of `--backups` came before points were made by `snapshot diff`. Bug 38 has since been moved into that code, and [found there](#planted-bugs-that-had-not-been-seen-to-fail).

### What `--backups`, `--snapshots` and `--namenodes` find

The bugs were planted together in `dev` builds, each behind a switch. The patches make the same mistakes, but have not been run by `verify/faults/plant`.

| planted bug | seed | found as |
|---|---|---|
| `38-backup-goes-by-size` | 17301 | **Missed**: the run ended at version 297, and no write leaves a file's size alone before the 400th |
| `39-schedule-keeps-the-oldest` | 17301 | `schedules`, 17 times |
| `40-diff-misses-first-changes` | 17301 | `diff`, 4 times |
| `41-retired-namenodes-start-again` | 17302 | `fresh`, `serializable` and others, thousands of times: the three retired ones began a second history |

## As the features of 0.4.0 landed

The recorders had builds of the `quick` profile, and ran up to four at a time. Unless a row says otherwise, the simulator had a `dev` build with the planted bugs switched off.
Its faults now include maintenance, so the seeds that once failed draw other stories than they did.

| commit | check | seed | length | load | result |
|---|---|---|---|---|---|
| `a0651662` | `verify/faults/run --operations` | 15101 | 6 min, 42 faults | 74–139 | held |
| `a0651662` | `verify/faults/run --racks --streams --restarts` | 15102 | 6.5 min, 53 faults, 177 streams | 74–139 | held |
| `a0651662` | `verify/upgrade` from 0.3.0's program | 1 | | | passed |
| `a0651662` | `outside --near` | 12502 | 306 s, 117 faults, 75,837 operations | 83–140 | no promise broke, but **the run is incomplete**: its Python lacked fsspec |
| `a0651662` | `verify/faults/run --scripts --disks`, with three kinds of fault | 15103 | 1 min, 9 faults, 95 scripts | 88–139 | held |
| `06b94fda` | the simulator | 400 from 15110000; `--jobs` 200 from 15120000; `--reads` 60 from 15130000; `--cramped` 100 from 15140000; `--streams` 200 from 15150000; `--scattered` 100 from 15160000; `--batch` 200 from 15170000; `--coding` 100 from 15180000; `--fragments` 100 from 15190000; those that once failed | | | held |
| `63d28d10` | `verify/faults/run --scripts --disks` | 15201 | 6 min, 53 faults, 582 scripts | 33–89 | **Broke `scripts`** three times, by a fault of the recorder (1). **Incomplete**, since its maintenance was refused (2) |
| `63d28d10` | `verify/faults/run --scripts --restarts`, with faults of workers, schedulers and all nodes | 15204 | 3 min, 41 faults, 296 scripts | 55–89 | held |
| `63d28d10` | `verify/faults/run --scripts --disks`, with the recorder mended | 15201 | 5 min, 41 faults, 604 scripts | 36–121 | held. The maintenance under load was refused again (2) |
| `63d28d10` | `verify/faults/run --disks --block-size 1MiB --python`, mostly faults of datanodes | 15301 | 4.4 min, 30 faults | 36–121 | held |
| `63d28d10` | `outside --near`, with the Python package of `06b94fda` | 12502 | 483 s, 175 faults, 132,480 operations | 36–122 | held |
| `63d28d10` | `verify/faults/run --scripts --disks --block-size 4MiB`, mostly faults of datanodes | 15401 | 5 min, 18 faults, 295 scripts, 420 reads in crowds | 65–278 | held |
| `63d28d10` | `verify/faults/run --harsh --racks --scripts` | 15402 | 3.5 min, 15 faults, 522 scripts | 40–278 | **Broke `reclaim`** (3) |
| `63d28d10` | `verify/faults/run --scripts`, mostly faults of coordinators, schedulers and workers | 15403 | 5.5 min, 53 faults, 326 scripts | 65–278 | held |
| `2c446e2f` | the simulator | twice as many of each kind, from 15410000 to 15490000; those that once failed | | | held |
| `326a5e12` | `verify/upgrade` from 0.3.0's program | 1 | | | passed |
| `326a5e12` | `verify/faults/run --harsh --racks --scripts`, with a first mend of the recorder | 15402 | 4 min, 17 faults, 542 scripts | | **Broke `reclaim`** (3) |
| `326a5e12` | the same, with the second mend | 15402 | 3.4 min, 15 faults, 544 scripts | | **Broke `reclaim`** (3) |
| `326a5e12` | `verify/faults/run --operations` | 15504 | 5 min, 26 faults | | held |
| `326a5e12` | `verify/faults/run --scripts --disks --block-size 256KiB --python`, with the package of `06b94fda` | 15501 | 24.4 min, 100 faults, 1,970 scripts, 2,490 reads in crowds | 80–281 | held. Both maintenances that were asked for under load were refused (2) |
| `326a5e12` | `verify/faults/run --racks --streams --restarts --scripts` | 15502 | 25 min, 146 faults, 549 streams, 1,905 scripts | 80–281 | held |
| `326a5e12` | `outside --near`, with the Python package of `b28ca7c2` | 15503 | 1,504 s, 435 faults, 363,007 operations | 80–281 | held |
| `2984695e` | the simulator, with no planted bugs | as many as on `2c446e2f`, from 15510000 to 15590000; those that once failed | | | held |
| `2984695e` | `verify/faults/run --scripts --disks --block-size 4MiB` | 15601 | 2.5 min, 44 faults | 28–75 | held |
| `2984695e` | `verify/faults/run --racks --scripts --restarts` | 15602 | 3 min, 32 faults | 28–75 | held |
| `2984695e` | `outside --near`, with the same package | 15603 | 203 s, 89 faults, 44,181 operations | 28–75 | held |

Runs 15501, 15502 and the second of 15402 waited 25 s longer before `reclaim`'s 90 s began, to measure the disks for (3).

1. **Three scripts failed as if they had been sent `TERM`**, while their worker was stopped for nine tenths of the time. Python 3.11's `sigtimedwait` returns rubbish, and not `None`, if it is paused past its time.
   It did so with no pactfs too. The script now asks `sigpending`.
2. **A maintenance was refused in a whole cluster in which no user's file had two copies.** Nothing was at risk. The record does not say what the block belonged to, and reading found two causes.
   A spare datanode may share a rack with a copy, so one such block forbade that rack's maintenance for good. `start` now copies those. And jobs save their maps' output in two copies, which still prevents it, as the runbook now says.
   So the first maintenance is now asked for just before the load begins. The later ones are still asked for and judged.
3. **Disks held up to 6.7 MB**, where 2 MiB are allowed, and `df` counted 1.2 MB. No block awaited reclaim, but about 285 small ones were live, and each keeps a segment and its table:
   the fullest disk had 80 files, of about 80 KiB each. A first guess blamed scripts' texts, which are kept for an hour. The first mend tried to remove those, which is refused, and the second truncates them.
   They were most of the bytes, but 246 blocks stayed, with 122 KB in all. So the guess was wrong. Only `--harsh` has shown it. They may be logs or records that its jobs keep in `/.pactfs`; the record does not say.
   They were [jobs' logs of one line](../logs-in-files.md#a-few-lines-stay-in-the-note). With that mended, its author ran the same command once, and every promise held.
   So did `--scripts --disks --only maintenance --minutes 4 --seed 15201`, in which all ten maintenances were granted.

### What was added, and the bugs that it finds

`--scripts` and `--disks`. The bugs were planted together in `dev` builds, each behind a switch. The patches make the same mistakes, but have not been run by `verify/faults/plant`.

| planted bug | seed | found as |
|---|---|---|
| `31-runs-are-not-fenced` | 15202 | `fenced`, with a worker cut from the schedulers. Pausing one did not show it |
| `32-script-ends-before-its-writes` | 15202, 15302 | **Missed at first**, since closing a file at exit committed its mapping too. The script now closes it before the store. Then `scripts`, 32 times |
| `33-won-record-is-ignored` | 15202 | `atomic` |
| `34-readers-use-one-parity` | 15203 | `coding` |
| a coordinator that dooms no fragment of a removed block | 15203 | **Missed**: the disks emptied all the same, after 29 s. It was replaced by the next |
| `35-fragments-are-never-freed` | 15302 | `reclaim` |
| `36-maintenance-is-repaired-around` | 15203, 15404 | `maintenance` |
| the simulator's `maintenance_leaves_one_copy` | 15203 | `maintenance` |
| `37-one-disk-stops-them-all` | 15205 | `alive` |
| a reader that exits 0 when it takes a range from another machine | 15404 | `bytes`, in 12 of 60 reads. This shows only that crowds form, and has no patch |

## As the features of 0.3.0 landed

The recorders had builds of the `quick` profile, and ran up to six at a time. The simulator had the `sim` profile.

| commit | check | seed | length | load | result |
|---|---|---|---|---|---|
| `5d2def09` | `verify/faults/run --operations` | 14101 | 8 min, 72 faults | 49–165 | held |
| `5d2def09` | `verify/faults/run --racks --python` | 14102 | 8 min, 70 faults | 72–165 | held. A first start was stopped unjudged, since the Python package had not been built |
| `5d2def09` | `outside` | 12502 | 606 s, 196 faults, 157,975 operations | 69–164 | M6 held. **Broke B6**, once (1) |
| `5d2def09` | `verify/faults/run --streams`, mostly faults of datanodes | 14103 | 3 min, 17 faults, 65 streams | 78–165 | **Broke `reclaim`** (2) |
| `5d2def09`, in part (3) | the simulator | 600 from 14110000; `--jobs` 400 from 14120000; `--reads` 400 from 14130000; `--cramped` 300 from 14140000; `--scattered` 200 from 14160000; those that once failed | | | held |
| `5d2def09`, in part (3) | the simulator with `--streams` | 300 from 14150000 | | | **Seeds 14150072, 14150236 and 14150254 failed** (3) |
| `1971663c` | the same | 1,000 from 14150000 | | | held |
| `c8b80157` | the simulator with `--reads`, and its model made stricter | 500 from 14130000 | | | held |
| `1971663c` | `verify/upgrade` from 0.2.0's program | 1 | 1,206 tasks | 49–91 | passed, with no attempt lost |
| `1971663c` | `verify/faults/run --streams --racks` | 14105 | 8 min, 33 faults, 200 streams | 49–119 | **Broke `reclaim`** (2), **and `bytes`** for one stream, by a fault of the recorder (4) |
| `1971663c` | `verify/faults/run --streams --harsh` | 14106 | 6 min, 31 faults, 179 streams | 59–119 | **Broke `reclaim`** (2), **and `bytes`** for two streams (4) |
| `1971663c` | `verify/faults/run`, with `PACTFS_TRANSACTION_MEMORY=1MiB` | 14107 | 2.8 min, 39 faults | 78–119 | held. The record does not show whether any transaction waited |
| `1971663c` | `outside/probe`, with the Python package of `5d2def09` | | | | all 11 held |
| `1971663c` | `verify/faults/run --streams --restarts`, mostly faults of workers and schedulers, with the recorder mended | 14108 | 3 min, 50 faults, 103 streams | 45–104 | **Broke `reclaim`** (2) |
| `5963a112` | the simulator | 1,000 from 14210000; `--jobs` 500 from 14220000; `--cramped` 300 from 14240000; `--streams` 500 from 14250000; `--scattered` 200 from 14260000; those that once failed | | | held |
| `5963a112` | the simulator with `--reads` | 200 from 14230000 | | | **Seed 14230112 failed** (5) |
| `5963a112` | `verify/faults/run` | 14201 | 2.5 min, 40 faults | 69–89 | held |
| `5963a112` | `verify/faults/run --streams --only "kill: coord"` | 14202 | 0.5 min, 8 faults, 21 streams | 39–79 | held |
| `a8b1aa41` | `verify/upgrade` from 0.2.0's program | 1 | 1,206 tasks | 40–122 | passed, with no attempt lost |
| `a8b1aa41` | `verify/faults/run --operations --python` | 14301 | 25 min, 139 faults | 40–297 | held |
| `a8b1aa41` | `verify/faults/run --racks --streams --restarts` | 14302 | 25 min, 128 faults, 503 streams | 40–297 | held, `reclaim` too |
| `a8b1aa41` | `outside` | 14303 | 1,613 s, 420 faults, 400,190 operations | 51–280 | held |
| `a8b1aa41` | `outside --near` | 12502 | 604 s, 196 faults, 169,486 operations | 84–147 | held. At one look it had 20 connections by Unix socket |
| `a8b1aa41` | the simulator | 2,000 from 14310000; `--jobs` 1,000 from 14320000; `--reads` 400 from 14330000; `--cramped` 600 from 14340000; `--streams` 1,000 from 14350000; `--scattered` 400 from 14360000; those that once failed, but 14230112 | | | held |
| `37e964d2` | `verify/faults/run --streams --restarts` | 14401 | 6 min, 51 faults, 139 streams | 130–297 | held |
| `37e964d2` | `outside --near`, with the Python package of `a8b1aa41` | 14402 | 451 s, 133 faults, 77,405 operations | 142–299 | **Broke B6**, once (1) |
| `37e964d2` | the simulator | 400 from 14410000; `--jobs` 400 from 14420000; `--reads` 150 from 14430000, and 14230112 | | | held, **but for 14230112** (5) |
| `952205f7` | `verify/faults/run --streams --only datanode` | 14501 | 1.7 min, 19 faults, 43 streams | | held |
| `952205f7` | the simulator | 300 from 14510000; `--jobs` 200 from 14520000; `--streams` 200 from 14550000; `--reads` 14230112 | | | held |
| 0.3.0 as released | `verify/faults/run --racks --streams --restarts`; this and the next two were not independent | 14401 | 17 min | | held |
| 0.3.0 as released | `verify/upgrade` from 0.2.0's program | 1 | | | passed |
| 0.3.0 as released | `outside --near` | 14402 | 4 min | | no promise broke, but **the run is incomplete**: its Python lacked `memfd_create` |

1. **A read of one page fitted no version.** It took 47 µs, all within a `pwrite` of that page on the same mount. The reads before and after it were right.
   The judge lets such a read have the old and the new bytes, cut at two places at most. On ext4, 201 of 381 torn reads in a like race had more cuts than that, so this is probably the kernel's copying.
   That is not proven: the record has only a checksum, which no four cuts at multiples of 16 bytes give, and no six at multiples of 64. The read of 14402 also lay within a write of its page, and its checksum is that of the old and the new bytes
   with three cuts, at the cache lines 1,408, 1,472 and 1,984. So the judge demands more than a disk gives. It was left as it is, since to judge each byte it needs a record that keeps them.
2. **Unfinished copies stayed on the disks**, up to 181 MB on one, 90 s after every file had been removed. `df` counted none of it. A datanode that a writer had moved past kept its part of the block for 15 minutes,
   unless the transaction was aborted. The streams of 14103 did not compress. The later ones mostly do, so that long runs fit the disks, and they still showed it. `5adc170f` frees them once their transaction has ended.
3. The source was updated during the build. So the product was older than `a9d857ca`, which makes a drain wait for unfinished copies, and the story was newer, and relied on that. Each seed lost a stream to a drain.
4. **A task's output lacked 2 or 3 MB**, each time while a worker that runs tasks as root was being stopped and continued. Such tasks inherited `PYTHONUNBUFFERED`, under which the feeder dropped the rest of a write that
   `SIGSTOP` had interrupted. It lost 1.9 MB in the same way into a plain pipe, and none once it had its own buffer.
5. **A resumed job failed, where it could have waited.** Of three datanodes one was written off, and one was full for a second. The scheduler could not store the job's earlier rounds, and waited only for room on namenodes.
   Nothing was lost. The code is older than 0.2.0, and `488af4b2` mends it.

### What was added, and the bugs that it finds

`--streams`, `--restarts`, `outside --near`, and three races between mounts. The races have a thread of their own, so a seed deals the other workloads what it did.
These four bugs were planted together in `1971663c`, and run for a minute with `--streams --only "power cut on all"` on seed 14104.

| planted bug | found as |
|---|---|
| `27-lock-overtakes-a-reader` | `mounts`, in `lock_beside_reader` |
| `28-lock-covers-one-version` | `mounts`, in `lock_covers_process` |
| `29-rename-tears-an-append` | `mounts`, in `rotate` |
| `streams_kept_before_fsync` | `streams` |

`30-pin-forgets-a-removed-stream` was planted in `37e964d2`. In 1.5 minutes with `--streams --only "pause: datanode"`, on seed 14403, `streams` found it three times.
No bug was planted for `--restarts` or `--near`, which add no verdict.

## As the features of 0.2.0 landed

The recorders had builds of the `quick` profile, and the simulator a debug build. Most shared the machine with a second run. `008f1dc6` was the new mount just before it was merged, and is not in the history.

| commit | its subject |
|---|---|
| `081ee039` | Let five planted bugs follow the merged code |
| `9013b047` | Mend a lint in the mount |
| `ea4d6986` | Fence a program that has lost its lock, and refuse a first flock after a missed size |
| `89879009` | Check the mount against a local disk under faults, and record an independent test of it |
| `67802ca9` | Annotate the runner of fsx and pjdfstest |

| commit | check | seed | length | load | result |
|---|---|---|---|---|---|
| `081ee039` | `verify/faults/run --operations` | 13101 | 2 min, 19 faults | 22–46 | **Failed `quotas`**, by a fault of the recorder (1) |
| `081ee039` | the same, with the recorder mended | 13101 | 2 min | 70–102 | held |
| `008f1dc6` | `verify/faults/run`, as in CI | 1 | 0.7 min, 12 faults | 54–68 | held |
| `008f1dc6` | `verify/faults/run --harsh --only "kill: coordinator"` | 13102 | 0.7 min | 36–54 | held |
| `9013b047` | `verify/faults/run` | 13201 | 5 min, 43 faults | 46–89 | held |
| `9013b047` | `verify/faults/run --operations` | 1 | 2.9 min, 35 faults | 63–124 | held |
| `9013b047` | `outside` | 12502 | 612 s, 194 faults, 164,707 operations | 46–124 | M6 held. **Broke B6** (2), **and J13 and B12** while the machine was out of memory (3). The judge was wrong about M5 and M8 (4) |
| `ea4d6986` | `outside` | 13202 | 307 s, 112 faults, 81,854 operations | 70–129 | **Broke B6** (2), 3 times. Before its mends (4), the judge reported 101 more |
| `ea4d6986` | `verify/faults/run --harsh --racks` | 13203 | 4.7 min, 20 faults, 3 harsh interludes | 70–134 | held |
| `ea4d6986` | `verify/faults/run --python` | 13204 | 4 min, 33 faults | 77–134 | held |
| `ea4d6986` | the simulator | 600 from 13210000; with jobs, 400 from 13220000 | | 68–93 | held |
| `ea4d6986` | the simulator, on seeds that once failed | 21, 100357, 600495 and 7307277; with jobs, 287 | | 75 | held. The code has changed, so they no longer draw what they did |
| `ea4d6986` | the simulator with `--reads` | 200 from 13230000 | | 77–82 | **Seed 13230083 failed**, by a fault of the test (5) |
| `ea4d6986` | the same, with a first mend of the test | 400 from 13230000 | | 73–86 | **That seed failed** in another way (5) |
| `ea4d6986` | the same, with the second mend | 13230083 | | 39 | held |
| `89879009` | `verify/faults/run`, as in CI | 1 | 0.7 min, 12 faults | 58–72 | held |
| `89879009` | `outside`, after the fix of (2) | 12502 | 611 s, 194 faults, 168,727 operations | 35–96 | held. Three reads that overlapped a write were only counted: each had the new bytes and the old length |
| `67802ca9` | the simulator, with that mend | 600 from 13240000; with jobs, 400 from 13250000; with `--reads`, 400 from 13230000 | | 37–47 | held |
| `cc087355` | `verify/faults/run --racks --python`, with the Python package of `a6ffc4a4` | 13902 | 7 min | 43–107 | held |
| `cc087355` | `outside`, with the same package | 13901 | 424 s, 146 faults, 125,176 operations | 50–107 | held |

1. Four users were said to own 1 to 22 more files than a listing of `/` showed. That listing leaves out `/.pactfs`, where jobs' folders count for their users. With both listed, the figures are equal.
2. **A `pread` gave zeros that nobody had written**, 5 times in 60,176 calls, with no fault. Each overlapped an `ftruncate` of that file on the same mount, through a descriptor with `O_APPEND`.
   The mount lowers its own size, and commits before it answers. For those 5 to 25 ms the kernel still has the old size, and pads the mount's empty answers with zeros. On ext4 a like loop gave no zeros in 7,984 reads. Since `1f239b60` such a read waits until the kernel has the new size.
3. Another program on the machine took all its memory for the last 40 s of the run, and the kernel killed 78 processes. Six of the last seven in its log were tasks' supervisors, which ask to be killed first.
   Six jobs with `max_attempts = 1` failed, each once a task had lost its supervisor on all three workers. [That counts as its own failure](../../docs/concepts/scheduling.md#retries). Writes stalled for 3.8 s in the same spell, and every namenode and arbiter logged that it had not been run.
4. The first version of the replaced judge was wrong in three ways, which the next section gives. It reported 254 breaches of M8 and 33 of M5. Judged again, the same record keeps the 5 of (2).
5. The model called a refusal to resume needless, and the refusal was right. An attempt of the failed round began late, on a worker that had been cut off. The test took that for the start of the next round, and let others
   rename a folder into one that a finished task had listed. That came after the model's verdict, and before the scheduler's check. In that case alone the model is now asked again, with those changes.
   The first mend counted the refused round's snapshot, which was never taken. Nobody but its author has checked the second.

Not run: `outside/probe`, `outside --impatient`, the simulator with `--scattered`, and half an hour of either recorder.

### Judges that the new mount's contract replaced

The author of these changes wrote none of the mount. [A second reader](../reviews/changed-tests.md) has since checked them, and made B6, M3 and M5 stricter than this table says.

| judge | it demanded | it now demands |
|---|---|---|
| `outside`, M5 | An open reader sees every commit that is 200 ms old, and may mix versions. | An `open` sees every commit. A reader on another mount then keeps that version, or moves to one that only continues it (M8). With no fault near, it follows `O_APPEND` writes within 200 ms. On the writer's mount the old rule stands. |
| `outside`, M3 | A reader sees writes that are 6.5 s old. | The same of an `open`, and of a reader that must follow. |
| `outside`, B6 | Each read or size is that of a whole version. | The same, but on the writer's mount during a write. There a size may be a page's boundary within that write, and a read that overlaps it is only counted. **This is weaker**, since programs of one mount now share pages as on a disk. An independent reader [has since tightened it](../reviews/changed-tests.md#the-versioned-mount-and-pythons-lost-files), and M5 and M3. |
| `durable` and `fresh` | A read on a mount shows only what has committed. | It may end with that mount's own unclosed appends, once each. All before them is judged as before. |
| `mounts`, the race `remove` | A writer may get `ESTALE` if the other mount has renamed or linked its file. | Its writes are saved. This is stricter. |
| `mounts`, the race `paint_beside` | A mapping's store commits after the other mount has written. | It may be refused with `ESTALE`, and only then. The file holds exactly the confirmed writes. |

Two races are new: `hold_lock` and `rewrite`. They run on a thread of their own, so a seed deals the other workloads what it did.

The replaced `outside` judge was mended three times after its first record. The record was not made again for that.

- It took each call of the writer for a version, and let a reader follow only a chain of appends. But many calls commit as one, and an empty file that is filled has only grown. It now compares the two versions' bytes.
- 27 sizes were page boundaries within a write of 70,000 bytes. A loop on ext4 showed such sizes too.
- One page had a write's bytes from 1,856 to 2,752 and the old ones elsewhere, as two copies that race give. That is the one read which is now only counted.

`outside/doctor` has three new ways to spoil a record, for M5 and M8. In the record of 13202 the judge found 24 of the 25, and one had nothing to spoil. It found that one in the record of 12502.

### Planted bugs

| planted bug | run | found as |
|---|---|---|
| 22, a quota ignores its own batch | `008f1dc6` with 22, 23 and 25 together; `--operations`, seed 1, 3 min, load 33–83 | `quotas`, 22 times |
| 23, a new key revives the old | the same run | `revoked`, 59 times. The revoking workload also never ended, which was not traced. It does end without the planted bugs |
| 25, a successor forgets locks | the same run | `mounts` and `waits`, 6 times each |
| 24, a new program marks its folder | `ea4d6986`; `--operations`, seed 1, load 44–92, cut after 200 s | `alive`: nodes that went back refused their folders. The cut record also fails `durable`, `fresh` and `serializable`, only in folders that were never audited |

Planted bugs 8 to 11 and 14 were rewritten for the new code. They compile, and were not run. Nor were 5, 18 and 19, which also changed.

### Replaced tests of the simulator

`a_deposed_scheduler_does_not_shorten_a_paused_workers_lease` counted interrupted attempts, and now demands that the first attempt's command is still running. By an independent reading that is as strict about its bug:
an attempt whose lease was cut short is stopped, and the test waits 5 s for that. It no longer notices a needless stand-in. It was not run again without its fix.

The model of `--reads` changed in `0719b442`. It had demanded that `data` show a resumed job the old bytes of a file that others had also changed, which was the bug. It now demands their version, or a refusal.
By an independent reading that is as strict, but for one case in which it gives no verdict: others wrote a name of the job's, and either left the like of it there or moved its folder.

## On the release of 0.1.0

These two runs were of `abba8b6`. Only their results were noted, and not their load.

| check | seed | length | result |
|---|---|---|---|
| `verify/faults/run` | 7101 | 30 min | held all 23 verdicts |
| `outside` | 12502 | 484,381 operations | **Broke M6**, once: a reader on a mount got `EIO` after 20 s, around kills of two namenodes. It was not traced. The 20 s fit [lost-writes-fail-readers](../bugs/lost-writes-fail-readers.md) |

## The last checks before 0.1.0

| commit | its subject |
|---|---|
| `61f773d` | Read frames' variables by address on Python 3.13 too, whose f_locals can crash on a closed generator |
| `654ad15` | Check an append or patch through a cache against the cluster's file, since the cache's copy can be old or missing |
| `7bbd6ca` | Replace no output by one that may hide links, and have two tests wait only for the compaction that they need |

Every `verify/faults/run` had the Python client. Each reproduction had an empty table of task accounts and process ids of its own, so that it could signal nobody else.

| commit | check | seed | length | load | result |
|---|---|---|---|---|---|
| `61f773d` | `verify/faults/run --racks --harsh` | 12201 | 10 min, 30 faults, 6 harsh interludes | 65–229 | **Broke `progress`** (1) |
| `61f773d` | `outside` | 12202 | 629 s, 210 faults | 65–203 | **Broke M6** (2), **and the judge failed O3** (3) |
| `61f773d` | `verify/faults/outside/probe` | | | 65–145 | all eleven held |
| `61f773d` | the 7 acceptance checks and 23 older reproductions | | | 125–203 | all passed |
| `61f773d` | 142 reproductions: all but the three longest; and the eight copies | | | 65–203 | 137 and all eight no longer showed their bug, and 5 could not tell (4) |
| `654ad15` | `verify/faults/run --minutes 30 --racks` | 7101 | 30 min | 64–616, where noted | held (5) |
| `654ad15` | `outside --seconds 1800` | 12302 | 30 min | the same | held (5) |
| `654ad15` | `verify/faults/run` | 12303 | 8 min, 25 faults | 98–616 | held |
| `654ad15` | `verify/faults/run --harsh` | 12304 | 10 min, 54 faults, 7 harsh interludes | 64–177 | held |
| `654ad15` | `outside --impatient` | 12102 | | | Its result was not recorded |
| `654ad15` | `verify/faults/outside/probe` | | | 98–616 | all eleven held |
| `654ad15` | the simulator | 1,500 from 12310000; with jobs, 1,500 from 12320000; scattered, 500 from 12330000 | | 64–147 | held |
| `654ad15` | a job of 355,000 maps with `keep_going` | | 10 min | 106–616 | right |
| `654ad15` | the 7 acceptance checks and 23 older reproductions | | | 155–566 | all passed |
| `654ad15` | the 145 reproductions, once each | | | 88–616 | 141 no longer showed their bug, and the four of an older wire could not tell |
| `654ad15` | the eight copies, and `e9bd3a6`'s program and folders | | | | None of the copies showed its bug. The old program and folders were refused |
| `654ad15` | the 24 scripts in `bugs/open`, and 7 Python tests of known issues | | | 118–163 | **22 and all 7 showed their bug.** `link-gives-enoent-beside-unlink` and `run-mount-mapping-undoes-pwrite` are races |
| `654ad15` | 87 scripts of testers' finds | | | 64–156 | 69 no longer showed their bug, 1 could not tell, and **17 did** (6) |
| `7bbd6ca` | the six scripts of (6) whose fixes came after `654ad15` | | | about 102 | none showed its bug |
| `7bbd6ca` | the 8 scripts that had since joined `bugs/open`, and 10 Python tests of known issues | | | 101–113 | **7 and all 10 showed their bug.** `delayed-stat-hides-commands-append` is a race |
| `7bbd6ca` | `verify/faults/run --racks --harsh` | 12201 | 1.6 min, 8 faults | 101–156 | held |
| `7bbd6ca` | `outside` | 12402 | 161 s, 66 faults | 101–156 | held |

1. **Two pipelines never ended**, from the first seconds: their jobs failed again at every `job resume`. The record does not give the error. It fits [fault-runs-samples-cannot-resume](../bugs/fault-runs-samples-cannot-resume.md), which came with a fix and had just been mended.
2. A reader got `EIO` after 3 s, as two paused namenodes came back, just as in (1) of the next section. It was not traced further. Readers have since been made to wait for up to 20 s.
3. `forget` was refused since a second datanode had just been stopped, said that it had written the first off, and exited 3. That is true, and the judge was wrong to demand 1. It now demands 3 with those words and 1 without,
   and [an independent reader](../reviews/changed-tests.md) has checked that. Judged again, the record breaks only M6.
4. Four speak an older wire. `repair-collapses-on-slow-link` failed in its set-up, probably since two scripts with the same process id chose one name for a network namespace. With names of its own it passed.
5. The machine was far from quiet, so this run of seed 7101 does not show why a worker once died on that seed.
6. Six were fixed afterwards: `busy-mapping-misses-truncation`, `cache-keeps-aborted-write`, `cache-keeps-older-download`, `lost-name-slows-growth`, `moved-link-is-forgotten`, `relative-link-through-link-loses-replaced-file`.
   Of the others, 7 are among the known issues. Four show what a document describes, and are not counted as broken promises: `filled-namenode-never-rejoins`, `own-rewrite-of-input-bars-resume`, `put-replaces-under-reader`, `stores-undo-later-utime`.
   `cache-loses-overlapping-append` could not tell, since its append is now refused with a conflict.

Not checked: a job of 1,000,000 tasks to its end, since the fix; a ticket's ranges; a snapshot's expiry by a real clock; and separate machines.

## While the known issues of `06686bb` were being fixed

Every `verify/faults/run` had the Python client. *Full disks* is as in the section on `e9bd3a6`. Each reproduction had an empty table of task accounts.

| commit | check | seed | length | load | result |
|---|---|---|---|---|---|
| `06686bb` | `verify/faults/run --racks --harsh` | 12001 | 14 min, 60 faults, 8 harsh interludes | 67–179 | held |
| `06686bb` | `verify/faults/run` | 12002 | 8 min, 46 faults | 105–238 | held |
| `06686bb` | `verify/faults/run --racks` | 12003 | 7 min, 44 faults | 113–182 | held |
| `06686bb` | `verify/faults/run --harsh` | 10301 | 10 min, 33 faults, 6 harsh interludes | 107–164 | held |
| `06686bb` | `verify/faults/run`, full disks | 6003 | 2 min, 27 faults | 100–129 | held |
| `06686bb` | `verify/faults/run --racks --harsh --only "slow link"` | 9211 | one interlude | 156–183 | held |
| `06686bb` | `verify/faults/run --racks --harsh`, only a cold coordinator and stale pages | 8304 | 2 of each | 143–206 | held |
| `06686bb` | `outside` | 12101 | 744 s, 216 faults, 164,434 operations | 67–179 | held |
| `06686bb` | `outside` | 10502 | 502 s, 179 faults | 105–238 | held |
| `06686bb` | `outside --impatient` | 12102 | 426 s, 139 faults | 114–159 | **Broke M6** (1) |
| `06686bb` | `outside` | 9202 | 434 s, 127 faults | 100–182 | held |
| `06686bb` | `outside` | 8303 | 526 s, 167 faults | 126–183 | held |
| `06686bb` | `verify/faults/outside/doctor`, on the record of 9202 | | | | The judge found all 22 |
| `06686bb` | `outside --only forget` (2) | 12103 | 339 s, 31 scenes | 103–159 | held, with no refusal |
| `06686bb` | the same, from a copy of the rig that always stops a second datanode first | 12104; with a file of two copies, 12105 | 8 and 5 scenes | 135–165 | held, with 0 and 4 refusals |
| `06686bb` | `verify/faults/outside/probe` | | | 67–119 | all eight held, and so did the new ones of F8, O3 and X7 |
| `06686bb` | a refused `admin forget`, by itself | | | about 90 | **Broke T2** (3), 3 times of 3 |
| `06686bb` | 20 outcomes, asked for each minute, with 12 kills of the coordinator | | 64 min | 61–238 | held: right for 61 minutes, and then said to be forgotten |
| `06686bb` | `e9bd3a6`'s program and folders against this one | | | about 106 | held (4) |
| `06686bb` | jobs of about 1,000,000 tasks | | | 100–238 | **Broke J25** in two ways (5) |
| `06686bb` | the simulator | 2,000 from 12110000; with jobs, 1,500 from 12120000; scattered, 700 from 12130000 | | 105–238 | held |
| `06686bb` | the 7 acceptance checks and 23 older reproductions | | | 53–132 | all passed |
| `06686bb` | the 145 reproductions, once each | | | 105–238 | 141 no longer showed their bug, and 4 could not tell (6) |
| `06686bb` | eight reproductions, brought up to date (6) | | | 116–155 | none showed its bug |
| `06686bb` | the 9 scripts in `bugs/open` | | | 155–172 | **Each showed its bug** |
| `06686bb` | 53 scripts of new bugs, nearly all by other independent testers | | | 123–169 | **49 showed their bug** (7) |

1. **A reader on a mount got `EIO` after 3 s**, as two namenodes came back from a pause of 34 s. A writer of that file on the same mount failed at the same moment. This is [lost-writes-fail-readers](../bugs/lost-writes-fail-readers.md), as known.
2. The judge used to fail every refusal of `forget`, which was wrong: see (7) of the next section. It now passes one that names a datanode which the scene had stopped, if the command succeeds once that is back.
   The record of 12105 was spoilt in five ways, and the judge failed each. [An independent reader](../reviews/changed-tests.md) checked the change, and made it demand exit code 1.
3. It exited 1, but had written the datanode off and taken its copies out of the lists. Nothing was lost. This is [refused-forget-writes-datanode-off](../bugs/refused-forget-writes-datanode-off.md).
4. Each version's command was refused by the other's cluster. This version's namenodes and datanodes refused the old folders, changed no byte in them, and the old version then read its file. A first try failed by a slip in the script, which took another command's exit code.
5. A list of exactly 1,000,000 lines was refused, since the list counted as a task: [job-of-a-million-lines-is-refused](../bugs/job-of-a-million-lines-is-refused.md).
   **A job of 999,997 maps and 2 reduces ran all its maps, for 28 minutes, and then failed**, since the transaction that ends the map stage had read too much: [large-job-fails-after-its-last-map](../bugs/large-job-fails-after-its-last-map.md).
   Its coordinator and its scheduler had each been killed once. Another user's small jobs took a second or so meanwhile. With no faults, jobs of 50,000 and 530,000 maps were right. Their maps made no commits, which is what counts: one of 355,000 with `keep_going` failed in the same way.
6. They are the same as in the table of the next section. Four speak an older wire and cannot tell: `last-transaction-number-commits-twice`, `copies-of-a-block-can-differ`, `burst-of-submissions-blocks-all-jobs` and `renewals-stall-every-commit`.
   Three more speak it and pass in vain, and a fourth is outrun. The copies were made afresh. Two of them could not tell at first, until they allowed for long session numbers. That of `renewals-fill-namenode-disks` was refused after 3 pairs.
7. So on `06686bb` far more promises were broken than random faults showed. Their stories are in `journal/bugs`. Of the other four, `run-mount-mapping-undoes-pwrite` is a race, and three were found in later fixes.

## While the known issues of `4fc7029` were being fixed

| commit | its subject |
|---|---|
| `4fc7029` | Let a planted bug follow the code |
| `9b2e76c` | Leave a slow transfer's connection alone, and call no open block on one machine safe |
| `5f0be01` | Count what a task has left while its worker still holds the account |
| `2948f4e` | Record the latest checks of every promise, and their verdicts |
| `dc9dd36` | Charge a waiting request for its memory, bound the queue for leases, and quote little of a forged name |

Every `verify/faults/run` had the Python client. *Full disks* is as in the section on `e9bd3a6`. Each reproduction with a fixed range of task accounts had an empty table of accounts.

| commit | check | seed | length | load | result |
|---|---|---|---|---|---|
| `4fc7029` | `verify/faults/run --racks --harsh` | 10101 | 19 min, 61 faults, 14 harsh interludes | 64–188 | held |
| `4fc7029` | `verify/faults/run` | 10102 | 10 min, 60 faults | 96–165 | held |
| `4fc7029` | `verify/faults/run`, full disks | 6003 | 2 min, 28 faults | 112–136 | held |
| `4fc7029` | `verify/faults/run --harsh` | 9306 | 17 min, 80 faults, 14 harsh interludes | 78–162 | **Failed `harness`, `serializable` and `stale`**, by a fault of the recorder (1) |
| `4fc7029` | `outside` | 9202 | 435 s, 127 faults | 69–130 | held |
| `4fc7029` | `outside`, as mended (2) | 9302 | 1,811 s, 465 faults, 447,822 operations | 64–188 | held |
| `4fc7029` | `outside --impatient` | 10202 | 487 s, 183 faults | 78–162 | held |
| `4fc7029` | `verify/faults/outside/probe` | | | about 130 | all eight held |
| `4fc7029` | the simulator | 2,000 from 10110000; with jobs, 1,500 from 10120000; scattered, 1,000 from 10130000 | | 87–123 | held |
| `4fc7029` | six reproductions, brought up to date (3) | | | 110–123 | none showed its bug |
| `4fc7029` | turns at one page (4) | | 40 s, 12 faults | about 180 | **Broke M7 and M11**, 7 times (`store-of-an-outdated-byte-is-lost`, as known) |
| `cfd4b16`, with the Python package of `4b73d99` | `outside --only none` | 10201 | 41 s | 106–137 | **Broke T6, T7 and T8** (5) |
| `9b2e76c` | `verify/faults/run --harsh` | 10301 | 13 min, 57 faults, 11 harsh interludes | 74–190 | **Broke `progress` and `outcome`** (6) |
| `9b2e76c` | `verify/faults/run --racks` | 10302 | 8.5 min, 52 faults | 74–146 | held |
| `9b2e76c` | `outside` | 8303 | 542 s, 171 faults | 96–190 | held |
| `9b2e76c` | the simulator | 1,500 from 10310000; with jobs, 1,500 from 10320000 | | 99–136 | held |
| `9b2e76c` | the 7 acceptance checks and 23 older reproductions | | | 98–190 | all passed |
| `9b2e76c` | 142 reproductions: all but the three longest | | | 98–190 | 139 no longer showed their bug, and 3 could not tell (3) |
| `5f0be01` | the 7 acceptance checks and 23 older reproductions | | | 130–195 | all passed |
| `5f0be01` | the 145 reproductions, once each | | | 130–195 | 141 no longer showed their bug, and 4 could not tell (3) |
| `5f0be01` | eight reproductions, brought up to date (3) | | | 132–196 | none showed its bug |
| `5f0be01` | the 8 scripts of `4fc7029`'s `bugs/open` whose bugs had since been fixed | | | 159–178 | none showed its bug |
| `5f0be01` | the 6 scripts in `bugs/open` | | | about 138 | **Each showed its bug** |
| `5f0be01` | turns at one page (4) | | 100 s, 30 faults, 1,732 turns | 171–195 | held |
| `5f0be01` | `verify/faults/run --minutes 30 --racks --harsh` | 10401 | 29 min of faults, 117 faults, 21 harsh interludes, 141,775 transactions | 79–196 | held |
| `5f0be01` | `outside` | 10402 | 1,838 s, 471 faults, 428,200 operations | 79–196 | **The judge failed O3**, once. By our reading it is no breach (7) |
| `5f0be01` | the simulator | 3,000 from 10410000; with jobs, 2,500 from 10420000; scattered, 1,000 from 10430000 | | 134–171 | held |
| `2948f4e`, `dc9dd36` | the ten threads of (6), in 5 processes | | 45 s on each | 90–175 | none froze |
| `dc9dd36` | `verify/faults/outside/probe` | | | about 107 | all eight held |
| `dc9dd36` | turns at one page (4) | | 60 s, 17 faults, 922 turns | about 120 | held |
| `dc9dd36` | the 9 scripts in `bugs/open` | | | 90–99 | **Each showed its bug** |
| `dc9dd36` | `verify/faults/run --harsh` | 10301 | 9 min, 35 faults, 6 harsh interludes | 56–132 | held |
| `dc9dd36` | `outside` | 10502 | 510 s, 186 faults, 141,049 operations | 22–128 | **Broke M6** (8) |
| `dc9dd36` | the simulator | 1,000 from 10510000; with jobs, 800 from 10520000 | | 86–115 | held |
| `dc9dd36` | the 7 acceptance checks and 23 older reproductions | | | 85–132 | all passed |
| `dc9dd36` | the 145 reproductions, once each, and the eight that were brought up to date | | | 85–132 | 141 and all eight no longer showed their bug, and the same 4 could not tell (3) |

1. **The recorder lost a committed transaction.** `PYTHONUNBUFFERED` was set, so the patcher's `print` wrote a line and its newline apart. `run --retries` killed a doomed try between the two, and the next try's line
   was joined to it and could not be parsed. That try had committed, and all 6 breaches of `serializable` and `stale` are about the one cell in which others then read its patch. The record does not hold the joined line, but with the gap widened
   by `strace` the same joining showed at once. The patcher now prints each line in one write, and `verify/faults/tests/test_patcher.py` fails without that.
2. The second recorder had two faults of its own, which are (7) of the next section. Its model now follows symbolic links in `ln`, `truncate`, `chmod` and `set-copies`, and requires a mount to refuse the first.
   Its datanodes' disks still start at 900 MiB, but grow between scenes; here they reached 1,507 MiB. What it allows for writes after a rebalance stays at 4.5 MiB.
   Six old records were judged again, and the only change was that the false breach of T7 went.
3. See the table below.
4. Three mounts map one file. They and `pactfs write` take turns to put `A`s and `B`s in the same few bytes and sync them, while the coordinator is killed or paused and mounts are paused for up to 2 s. The file must then hold what was last written.
   A first form read the file back after every turn, which gave the mounts time to catch up, and found nothing on either commit. The script is not in the repository.
5. A short run that [an earlier review](../reviews/blocks-fixes.md) cut short had a Python package of another commit, and an error under T7. Its record was not kept, so that error itself cannot be traced.
   This run pairs two builds of that time, and gives such an error with no fault dealt: the package cannot decode the coordinator's listings, since the wire had changed and its number had not yet.
   The breach of T6 is [joined-build-mismatch](../bugs/joined-build-mismatch.md). Both numbers have been raised since, so such a pair is refused.
6. **A Python process froze for good**, with no fault on it, and answered nothing for the last 12 minutes. Every commit called `sys._current_frames`, which in Python 3.11.7 holds the lock on the list of threads while it allocates.
   A collection began there, a finalizer gave up the GIL, and a thread that was starting took the GIL and waited for that lock. That process's stacks were not taken. But ten threads that made the same requests, with no faults,
   froze just so in 4 of 5 processes within 50 s: in one of two with the collector's usual threshold, and in all three with lower ones. The call came with a fix before `4fc7029`. `eca285c` [mends it](../bugs/commit-freezes-python.md).
7. **`admin forget dn4` refused**, once, since some blocks might be only on it and on dn5. The scene had killed dn5 one second into the command, and the workload gives some files two copies, so that refusal is what O3 promises.
   The record does not show which block it was. In a cluster of its own with the same two killed, the same words came with a file of two copies, and with one of three the command succeeded.
   The judge fails every refusal of `forget`. It was not changed, since there was no time to have a change checked, and the run was not repeated.
8. **Two readers on a mount got `EIO` after waiting only 3 s.** Two namenodes were paused for 34 s, and the commit of a writer of that file on the same mount had timed out. The readers began in the last 3 s, and failed as the cluster came back, with the writer's own call.
   By our reading this is the cost that [reader-discards-unclosed-writes](../bugs/reader-discards-unclosed-writes.md) names: until a writer has learnt that its writes are lost, its file cannot be read on that mount.
   No bytes were wrong, and the cluster had been silent for over the timeout, but not for those calls, and mount.md does not tell of this. It was not reproduced by itself.
   It [has been since](../bugs/lost-writes-fail-readers.md), and that review found that mount.md did mention the refusal.

The Python tests of known issues were not run in these checks.

### Reproductions that no longer tell

Some reproductions speak a wire that has changed, or have been outrun. Each was brought up to date in a copy, which changes only the encoding unless it says otherwise, and compared with the tests that stand in for it.

| reproduction | as it stands | its copy | the repository's tests |
|---|---|---|---|
| `last-transaction-number-commits-twice` | cannot tell | The number commits, and is not open an hour later. | As strict. One lets outcomes be forgotten and requires that the number neither opens nor runs again. Another refuses the same block twice. |
| `copies-of-a-block-can-differ` | cannot tell | With the odd receipt the commit is refused. Without it all 60 reads agree, as they do if the odd text is sent under the others' digest. | As strict. They have both cases, and read the third copy by itself, where the script samples. |
| `burst-of-submissions-blocks-all-jobs` | cannot tell | 1,000 of 20,500 are accepted, and so is another user's job. | As strict. It sends only 1,200, but fails at 1,001, where the script fails only at about 20,000. |
| `second-failover-kills-long-transaction` | passes in vain: the commit ends before the second failover | With 90 s of requests for 24, and an early answer counted as no verdict, it commits. On `e9bd3a6` it fails. | As strict. The simulated commit was timed at 13 s, so the second failover, at 5 s, does come in its replay, with a timeout of 2 s. The test does not assert that. |
| `task-fills-workers-memory` | passes in vain: it is turned away for its version | The worker's peak is 88 MiB, of the 500 allowed. | As strict for that socket: at most 2 of the same 24 frames are read. It does not measure a worker. |
| `long-snapshot-name-cuts-off-worker` | the same | The worker never hangs up. | Stricter. The same name must be refused in under 100 bytes, by a transaction's owner and by the coordinator. |
| `renewals-stall-every-commit` | cannot tell, since `95ece0a` | Another user's `mkdir` commits at once. | Narrower. It requires the bound on a user's lists that is the fix, but measures no wait. |
| `renewals-fill-namenode-disks` | passes in vain since `95ece0a`: it sends nothing | After 145 pairs the disks are 55% full, and a removal commits. | Stricter, where it has root. On the same disks it floods in three ways until it is held back, and a removal must commit at its first try. |

## While the known issues of `4b73d99` were being fixed

| commit | its subject |
|---|---|
| `178872c` | Refuse a final dot for every caller, walk trees of any depth, and close four smaller holes |
| `cfd4b16` | Follow the move of reads.rs in its planted bug |
| `8531f87` | Name what earlier jobs have kept, guard its folders, and put the mark of publication beyond forging |
| `eff0845` | Keep small blocks and long reads from failing in their own queue on a slow link |
| `b83e6fe` | Bound what one user's uploads and forged task records cost the nodes |

Every `verify/faults/run` had the Python client, but for the last and the four of seeds 9211 and 9212 that failed. *Full disks* is as in the next section.
Each reproduction with a fixed range of task accounts had an empty table of accounts, in a mount namespace of its own.

| commit | check | seed | length | load | result |
|---|---|---|---|---|---|
| `178872c` | `verify/faults/run --racks` | 9101 | 7.5 min, 63 faults | 61–112 | held |
| `178872c` | `outside` | 9102 | 427 s, 144 faults | 61–103 | **Broke F3, F5** (`link-count-counts-removed-tree`, whose fix came later) |
| `178872c` | `verify/faults/outside/doctor`, on that record | | | | The judge found all 22 |
| `178872c` | the simulator | 300 from 9110000; with jobs, 200 from 9120000 | | 97 | held |
| `178872c` | `verify/faults/outside/probe` | | | 60–96 | **Broke X10** (1), both times. T13, J23, M13, Y8, S4 and X11 held, and so did S7 once its probe was corrected (2) |
| `cfd4b16` | `outside` | 9202 | 429 s, 138 faults | 48–122 | **Broke J13** (3) **and B12** (4) |
| `cfd4b16` | `verify/faults/run --racks --harsh` | 9201 | 13 min, 59 faults, 8 harsh interludes | 48–125 | **Broke `progress`** (5) |
| `cfd4b16`, `de16e07` | `verify/faults/run --racks --harsh --only "slow link"` | 9211 and 9212, on each | one interlude | up to 256 | **Broke `progress`** (5), all four times |
| `cfd4b16` | the 145 reproductions, once each | | | about 100 | 143 no longer showed their bug. `last-transaction-number-commits-twice` and `copies-of-a-block-can-differ` could not tell, since they speak the old wire |
| `8531f87` | `verify/faults/run --minutes 30 --racks` | 7101 | 28 min of faults, 156 faults, 167,484 transactions | 123–263 | held (6) |
| `8531f87` | `outside` | 9302 | 1,907 s, 465 faults, 427,808 operations | 123–263 | **The judge failed O2, T2 and T7**, once each. None is a breach by the program (7) |
| `8531f87` | `outside` | 8303 | 546 s, 183 faults | 123–242 | held |
| `8531f87` | `verify/faults/run`, full disks | 6003 | 2 min, 28 faults | 163–207 | held |
| `8531f87` | `verify/faults/run` | 9305 | 8.7 min, 54 faults | 146–263 | held |
| `8531f87` | `verify/faults/run --harsh` | 9306 | 18 min, 77 faults, 14 harsh interludes | 123–263 | **Broke `progress`** (5), once |
| `8531f87` | the simulator | 3,000 from 9310000; with jobs, 2,000 from 9320000 | | 159–228 | held |
| `8531f87` | the 7 acceptance checks and 23 older reproductions | | | 131–263 | all passed |
| `8531f87` | the 145 reproductions, once each | | | 131–263 | 143 no longer showed their bug, and the same two could not tell |
| `eff0845` | `verify/faults/run --racks` | 9401 | 11 min, 84 faults | 87–227 | held |
| `eff0845` | `verify/faults/run --harsh` | 9404 | 8 min, 32 faults, 5 harsh interludes | 119–227 | held |
| `eff0845` | `verify/faults/run --racks --harsh --only "slow link"` | 9211 | one interlude, of 52 s | 137–203 | held |
| `eff0845` | `outside` | 9202 | 441 s, 127 faults | 137–227 | held |
| `eff0845` | `verify/faults/outside/probe` | | | about 190 | all eight held |
| `eff0845` | the simulator | 1,000 from 9410000; with jobs, 700 from 9420000 | | 87–185 | held |
| `eff0845` | the 7 acceptance checks and 23 older reproductions | | | 76–223 | all passed |
| `eff0845` | 142 reproductions: all but the three longest | | | 76–223 | 139 no longer showed their bug. The same two could not tell, and nor could `burst-of-submissions-blocks-all-jobs`, which speaks a `Submit` that has changed |
| `eff0845` | the tests of the known issues: 8 scripts in `bugs/open`, and 5 of Python | | | about 210 | **Each showed its bug** |
| `b83e6fe` | `verify/faults/run --racks` | 9501 | 2.6 min, 29 faults | 111 at the start, 42 at the end | held |
| `b83e6fe` | the 7 acceptance checks | | | 86–111 | all passed |
| `b83e6fe` | 4 scripts that have since joined `bugs/open` | | | 40–100 | **Each showed its bug** |

1. **A worker that is paused for 26 s loses its attempts**, though the runbook gave it 30 s: its session expires after 20. The tasks run again. Pauses of 10 and 15 s, and three kills of schedulers, cost nothing.
2. The probe first required that a pass with any one character altered is refused, and failed. A certificate has a few bytes that nothing signs: 5 of 482 altered passes were honoured.
   Each was still its maker's, and its end is signed, so the probe asked for more than S7 promises. It now requires that such a pass names the same user.
3. **Three seconds of full datanodes failed a sound job.** One task "found no room 9 times" within 3 s, which should take over four minutes. 16 of the job's 26 attempts were duplicates, which did not wait between tries.
4. **One paused coordinator stalled writes for 2.6 s.** Its successor served after 0.6 s, but had had a full disk when it last held office. By our reading it measured the room twice before it would commit, and each time waited a second for the paused namenode.
5. **With blocks of 64 KiB, a `put` of 64 MiB over 45 Mbit/s fails** after 80 s or more, where 36 s would do. Small blocks were all queued at once, and their tickets expired in the queue.
   The earlier fix for slow links had been checked here only with blocks of 64 MiB. The load of the four short runs was high, but that of the first was not much above the usual.
6. A worker had once died of an unexplained `SIGKILL` on this seed. No process did this time, but the machine was far from quiet, and the cause is still not shown.
7. Each was traced in the record, and the run was not repeated.
   - **T2.** A `run --retries` exited 3 and named its fourth try, which had committed. The recorder asked for the outcome of the first id in the message, which was that of an aborted try.
     It now looks after the last "retrying". That change has had no independent check, and no run.
   - **T7.** `link` was given a symbolic link that led nowhere, and said `NotFound`. It follows such a link, as it did at `e9bd3a6`, and the model does not know that. The workload means to link only files, and met this by accident. The model is unchanged.
   - **O2.** A drain had not ended after 150 s. By then the disks of 900 MiB were over half full, and the only other datanode of that rack filled. The runbook says that a drain waits then, and the command said why. `fsck` found all well afterwards.

(1), (3), (4) and (5) were mended before `eff0845`: see [paused-worker-loses-its-attempts](../bugs/paused-worker-loses-its-attempts.md), [duplicates-use-up-retries](../bugs/duplicates-use-up-retries.md),
[silent-namenode-delays-writes-after-full-disks](../bugs/silent-namenode-delays-writes-after-full-disks.md) and [small-blocks-fail-on-slow-link](../bugs/small-blocks-fail-on-slow-link.md).
(1) and (5) had shown every time. (3) and (4) had shown once, so one pass of seed 9202 proves little. Since the fix of (1), a worker's session outlasts the 20 s of T15.

Two more runs were made on `bbf4edb`. **They were not made by an independent checker**, who has only read their reports.

| commit | check | seed | length | load | result |
|---|---|---|---|---|---|
| `bbf4edb` | `verify/faults/run --minutes 30 --racks` | 7101 | 30 min, 204 faults, 332,172 transactions | 6–108 | held, and no process died by itself |
| `bbf4edb` | `outside` | 9601 | 909 s, 300 faults, 248,574 operations | 8–108 | held |

The machine was quiet for only part of that run of seed 7101, so the cause of (6) is still not shown.

## While the bugs of `e9bd3a6` were being fixed

| commit | its subject |
|---|---|
| `ea6d0df` | Keep every block spread, and let no command call a disk safe unseen |
| `bc7c65a` | Say again that a refused pass may be from another cluster |
| `2f144d9` | Let a removed file outgrow its transaction, and void no read that lowers a size |
| `649e51e` | Have the test of a swapped link wait for put itself, and not for any connection |
| `41b4680` | Keep Python's late writes, copies and lost files from doing harm |
| `5f6bbe9` | Wait for room when a removal is held back, as for any other shortage |
| `de16e07` | Let only one local cluster take over a lapsed claim of ports |

Every `verify/faults/run` in this table but CI's had the Python client. *Full disks* is `--only "full disk: namenode" --only "full disk: coordinator" --only "cut one link: coordinator" --only "kill: namenode"`.

| commit | check | seed | length | load | result |
|---|---|---|---|---|---|
| `ea6d0df` | `verify/faults/run --racks` | 8101 | 4 min, 31 faults | 57–111 | **Broke `reclaim`** (1) |
| `ea6d0df` | `outside` | 8102 | 227 s, 63 faults | 38–56 | **Broke B5, F3, F5** (`link-count-counts-removed-tree`), **J13, M4 and M6** (known bugs, whose fixes came later) |
| `bc7c65a` | `verify/faults/run --racks --harsh` | 8201 | 13 min, 49 faults | 73–169 | **Broke `reclaim`** (1), **`alive`** (2) and **`progress`** (the slow link, whose fix came later) |
| `bc7c65a` | `outside` | 8202 | 307 s, 114 faults | 73–103 | **Broke F3, F5** (`link-count-counts-removed-tree`) |
| `bc7c65a` | `verify/faults/run`, full disks | 6003 | 2 min, 29 faults | 99–157 | held |
| `bc7c65a` | the simulator | 150 from 8300000; with jobs, 100 from 8310000 | | about 100 | held |
| `2f144d9` | `verify/faults/run --harsh --block-size 64MiB`, only the slow link and five interludes of disks | 8203 | 4 min | 71–122 | **Broke `reclaim`** (1) |
| `649e51e` | `verify/faults/run` | 8204 | 5 min, 33 faults | 82–236 | held |
| `649e51e` | `outside --impatient` | 8205 | 318 s, 108 faults | 82–236 | **Broke F7** (3), **and F3, F5** (`link-count-counts-removed-tree`) |
| `649e51e` | 7 acceptance checks, and 23 reproductions of bugs that were mended before `e9bd3a6` | | | 88–172 | all passed |
| `649e51e` | the 145 reproductions of the bugs of `e9bd3a6`, once each | | | over 100 | 140 no longer showed their bug. **`link-count-counts-removed-tree` and `restored-live-backup-gives-wrong-answers` did**, the second as damaged members that gave no wrong answer. `last-transaction-number-commits-twice` and `copies-of-a-block-can-differ` could not tell, since they speak the old wire, and `tasks-together-fill-worker` was stopped after 420 s |
| `41b4680` | `verify/faults/run --racks` | 8301 | 10 min, 75 faults | 84–231 | held |
| `41b4680` | `verify/faults/run --harsh` | 8302 | 9 min, 42 faults, 7 harsh interludes | 100–231 | held |
| `41b4680` | `verify/faults/run`, full disks | 6003 | 2 min, 28 faults | 100–178 | held |
| `41b4680` | `verify/faults/run --racks --harsh`, only a cold coordinator and stale pages | 8304 | 4 min, 3 of each | 176–231 | **Broke `alive`** (2), once |
| `41b4680` | `outside` | 8303 | 544 s, 173 faults | 100–231 | **Broke F7** (3), **M6** (4), **and B5, F3, F5** (`link-count-counts-removed-tree`) |
| `41b4680` | CI's two short runs, with no Python client | 1 | 0.7 and 0.5 min | about 70 | held |
| `41b4680` | the simulator | 600 from 8320000; with jobs, 400 from 8330000 | | 187–216 | held |
| `41b4680` | the 7 acceptance checks and 23 older reproductions | | | over 100 | all passed |
| `41b4680` | `restored-live-backup-gives-wrong-answers` | | | 155 | **Still showed** a damaged member, for 1 of 11 backups, and no wrong answer |
| `5f6bbe9` | `verify/faults/run --racks` | 8401 | 7 min, 41 faults | 47–187 | held |
| `5f6bbe9` | `verify/faults/run --harsh` | 8402 | 6 min, 24 faults, 6 harsh interludes | 65–187 | held |
| `5f6bbe9` | `verify/faults/run --racks --harsh`, only a cold coordinator and stale pages | 8304 | 4 min, 3 of each | 65–187 | held |
| `5f6bbe9` | `outside` | 8403 | 307 s, 120 faults | 79–187 | **Broke F3, F5** (`link-count-counts-removed-tree`) |
| `5f6bbe9` | `outside` | 8303 | 548 s, 193 faults | 30–187 | **Broke F7** (5), **and B5, F3, F5** (`link-count-counts-removed-tree`) |
| `5f6bbe9` | the 7 acceptance checks and 23 older reproductions | | | 69–187 | all passed |
| `5f6bbe9` | `restored-live-backup-gives-wrong-answers` | | | 154 | passed, for all 10 backups |
| `5f6bbe9` | the tests of the 22 known issues: 19 scripts in `bugs/open`, and 3 of Python | | | 65–122 | **Each showed its bug.** The first script for `snapshot-refuses-file-that-lost-a-link` passed, and the one that replaced it did not |
| `de16e07` | `verify/faults/run --racks` | 8501 | 4 min, 31 faults | 36–62 | held, all 23 |
| `de16e07` | the 7 acceptance checks and 23 older reproductions | | | 36–52 | all passed |
| `de16e07` | the 83 worst reproductions | | | | 60 no longer showed their bug. The run was then stopped for lack of time. `open-file-stays-stale` and `run-mount-reads-other-file`, apparently under way then, gave no verdict |

The acceptance checks and the reproductions are kept outside this repository. Several reproductions are races, so one pass proves little.
Wrong counts of links are put down to `link-count-counts-removed-tree` by their look, and were not traced one by one.

1. **New, from the fix of `up-to-date-ignores-listings-and-transaction`.** Each ended job that had used its transaction kept a block, so the disks never emptied.
   `2b0503e` keeps small records in notes, and `reclaim` has held since.
2. **New, though the code is old.** A coordinator whose reads hung stood down. When they returned, its sequencer went on with the change that it was in, and aborted
   with "the queue has no gaps". It probably read its successor's batches, since it asks whether it is deposed only before each change. No answer was wrong.
   On `41b4680` it aborted in a commit, with "no count goes below zero". It has been [mended](../bugs/deposed-sequencer-reads-successors-batches.md) since.
3. **New, from the fix of `hard-link-reopens-file-in-snapshot`.** A file that is renamed, linked, and loses that link is refused to colleagues in an
   earlier snapshot, though nothing was closed. This is `snapshot-refuses-file-that-lost-a-link`, which `e9bd3a6` did not have.
4. **New, where two fixes meet.** With the namenodes' disks full, a mount's `truncate` failed with `ENOSPC` after 17 ms, and did not wait. Nothing changed.
   Its log has the refusal of a removal that something still sees. A mount waits only for what `Error::is_namenodes_full` matches, and that is another message.
   It has been [mended](../bugs/held-back-removal-does-not-wait.md), and the same seed did not show it on `5f6bbe9`.
5. **What is left of (3).** A colleague was refused 4 files in snapshots, 8 times in all. One had two names, of which one was renamed and then replaced, as the known issue says.
   Two were refused just after a `cp` or a `mv` had replaced their names. Those and the fourth were not traced, so the bug may be wider than its description.

Seeds 8303 and 8304 were run again on `5f6bbe9` because they had shown (4) and (2). Each had shown only once, so a pass proves little.
`5f6bbe9`'s `verify/faults/run` removes the next job's output before it joins a published job, and also fails if it is then told of a change. By an independent reading
that is as strict: the tasks list the folder in which that output appears, so with it there the job really is stale.

`verify/faults/outside/doctor` spoilt the record of seed 8202 in its 22 ways, and the judge found each.

## What `--harsh` finds in `e9bd3a6`

Each run had `--harsh`, and `--only` for the interludes named. All but the first were held to 6 cores, and most had one interlude and lasted about a minute.
Those marked *cut* were stopped early, most of them once a file was lost. A cut record lacks its last audit, so it also shows false breaches, which are left out.
The load is that at the start and at the end.

| interlude or request | seed | load | result |
|---|---|---|---|
| late disk; foreign disk (1.5 min) | 8001 | about 50 | `durable`: a namenode and a datanode each changed the disk that came late. No foreign disk was found harmed; the interlude did not yet ask whether the node had joined |
| the four races between mounts | 8001 | | `mounts`: all 67 races went wrong |
| a snapshot's details | 8001 | | `snapshots`, 40 times |
| stale jobs | 8001 | | `resume`: all 74 were joined, by each of the five routes |
| a file moved into a failing job | 8017 | 61, 63 | `durable`, 6 times |
| errors on every namenode, first two forms | 8002 (cut), 8008 | 30 to 46 | Nothing was lost. Errors at a start only stopped the nodes, and under `fsck` only two of three met one |
| errors on every namenode | 8013 (cut) | 88, 87 | `durable`: the filesystem was erased |
| rot each namenode | 8006 (cut) | 33, 43 | `durable`: the filesystem was erased |
| empty each running namenode | 8005 (cut) | 31, 33 | `durable`: the filesystem was erased |
| empty a running datanode | 8003 (cut) | 30, 22 | `durable`: the file was lost |
| dead disk under a datanode, first form | 8004 (cut) | 22, 31 | Nothing was lost: a late deletion stopped the node |
| dead disk under a datanode | 8009 (cut) | 46, 47 | `durable`: the file was lost |
| stale pages, first form | 8007 | 43, 34 | Nothing was found with one run of 1,024 pages put back |
| stale pages | 8011 | 72, 60 | `durable`: 8 folders were listed with names missing, and no error |
| foreign disk of a namenode; hang a cold coordinator; slow link of 32 Mbit/s (2.2 min, 64 MiB blocks) | 8010 | 47, 72 | `durable`: it took the disk over, twice. `progress`: no write for the 25 s of the hang, and `put` failed twice |
| slow link (64 MiB blocks) | 8014 | 87, 70 | `progress`: `put` failed |
| racks away | 8012 | 60, 88 | `repair`: 201 of 256 blocks were left in one rack |
| a user fills the namenodes | 8016 | 77, 70 | `waits`, 25 times, and `conflicts` once. The removals committed |
| disk errors and hung reads of one node (1.5 min, 26 faults) | 8015 | 70, 77 | **These find nothing**, and nor does the foreign disk of a datanode |

Without the flag, `verify/faults/run --minutes 0.7 --seed 1` still held on `e9bd3a6`, at a load of 69. Seeds 1, 6003 and 7101 deal the same decks as before.
