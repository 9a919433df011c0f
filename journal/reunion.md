# One tree from two

`abba8b6` (500 fixes) and `53304d3` (quotas, upgrades, an audit log, a new layout) diverged at `e9bd3a6`. Neither opened the other's cluster.

| way | conflicts | outcome |
|---|---|---|
| `git merge` | 928 hunks, and 59 stranded files | not used |
| putting the fixes into the other layout and words, item by item | 287 hunks, and 165 items that both changed and that merged with no marker | used |

`store`, `replica`, `block-manager` and `mount` came from `abba8b6` whole. Its bytes are format 1. Left out, and still in `53304d3`: backup and restore, packed rows,
catching up by file, its mount, its wait for full disks, and its direct writes. The `merge-*.md` files say what was decided in each group of crates. This one has the rest.

## The simulator's first run on the merged tree

32 of its 36 tests passed.

| test | cause | what was done |
|---|---|---|
| `a_namenode_is_admitted_again_only_once_its_disk_is_quick`, seed 6 | A fault of `abba8b6` that the new timing drew. One quick write, which a disk of up to 10 s gives 1 time in 40, ended the trials of a slow disk. | Fixed: three in a row end them. |
| `a_namenode_that_stays_away_does_not_open_the_reserve_of_a_full_one`, seed 2 | A fault of `abba8b6`. A commit waits up to 20 s for room. A client with a shorter timeout repeated it, and the repeat was told "conflict", so it tried eight times and ended with the wrong error. | Fixed: the repeat gets the first one's refusal. |
| `writes_wait_out_a_shortage_and_take_effect_once` | It asserts `53304d3`'s wait for full disks. The interface says that a command is refused at once. | Replaced by `writes_that_a_shortage_refused_change_nothing_and_can_be_made_afterwards`. |
| `53304d3`'s form of `a_task_is_not_blamed_for_full_datanodes` | Both lines had a test of that name. This form keeps the disks full for 200 s. Under `abba8b6`'s doubling waits the job did not end within the harness's 300 s. | `abba8b6`'s form is kept. |

## Snakemake stored what a rule had not changed

A rule that ended in `chmod -R g+w results` made the overlay copy up every file there. The plugin took the new mode for a change, and stored the snapshot's old bytes over
a sibling's output. It also took a file for unchanged by others if its size and time were equal, and only warned of a clash.

- **A change of mode alone is stored as a `chmod`.**
- **Files are compared by version.** `stat --json` gives it, and `own_data` gives the snapshot's as an extended attribute. Comparing bytes needs no new interface, but reads every old output back. Plain `data` tells no version, since its nodes are shared among all versions with the same bytes.
- **A clash fails the rule**. A first form looked for clashes before it stored anything, so that the logs could commit. Its `stat` of a folder that a sibling was also making lost conflicts, and 2 of 12 rules ran twice. The look now follows `mkdir -p`. Failing at every clash would break the many workflows whose rules each run `samtools faidx` on one reference, so equal bytes are no clash.

## Timed beside both parents

Each pair ran alternately on a 32-core machine that ran nothing else, after one untimed round, as release builds.

| `bench night --troubled --seed 4417`, seconds | runs | median | core-seconds of the whole run, median |
|---|---|---|---|
| `53304d3` | 11.77, 11.89, 10.56, 10.84, 11.25 | 11.25 | 374 |
| the merge, `d3780de` | 10.81, 11.97, 10.59, 10.40, 11.55 | 10.81 | 372 |

The difference is within the noise. It is not quite like for like: the merge's tasks run the small `pactfs-bench`, where those of `53304d3` ran the whole program. The tasks' own CPU time was
92 core-seconds against 104 (medians), so the nodes use about 10 more than those of `53304d3` did.

A release build took 531 s there, and 586 s for `53304d3`, most of it on one core. `abba8b6` takes 130 s. So `scripts/demo` builds the profile `quick`, and only packages and benchmarks pay for the last 4%.

### Beside `abba8b6`

The merge here is `1696774`, which has neither the new mount, the datanodes' witness nor the staleness of jobs by rows. `abba8b6` ran first in each pair. One round was this, with `sync` after each
command, and `--seed 5519 --json` on each:

    sleep 8; pactfs bench stream --block-kib 65536
    sleep 4; pactfs bench sort --block-kib 65536 --incompressible
    pactfs bench meta; pactfs bench sort; pactfs bench night --troubled

`abba8b6` has no `--incompressible`. Its generator (`make_file` in `crates/bench/src/sort.rs`) was patched to draw the same records, and nothing else in it was changed. The workloads are otherwise the same,
except that the night's tasks run `pactfs-bench` in the merge and the whole program in `abba8b6`. Every answer was right.

| measure | `abba8b6`: runs | median | the merge: runs | median | untimed round |
|---|---|---|---|---|---|
| writing, MB/s | 854, 830, 830, 816, 733 | 830 | 816, 819, 814, 785, 725 | 814 | 601; 947 |
| reading, MB/s | 4905, 5779, 6462, 5809, 6093 | 5809 | 5377, 5940, 5504, 5986, 5401 | 5504 | 5494; 5638 |
| random writes, thousands a second | 11.5, 13.0, 18.4, 18.9, 17.5 | 17.5 | 12.0, 16.1, 16.1, 18.1, 17.2 | 16.1 | 16.5; 18.9 |
| sort of noise, 64 MiB blocks, s | 4.80, 4.00, 3.59, 3.68, 4.24 | 4.00 | 4.78, 4.04, 3.66, 3.80, 4.09 | 4.04 | 4.36; 5.68 |
| sort of text, 1 MiB blocks, s | 3.55, 3.08, 3.11, 2.75, 3.32 | 3.11 | 3.19, 2.87, 2.80, 2.88, 3.14 | 2.88 | 3.11; 3.95 |
| creates, thousands a second | 51.6, 68.6, 68.4, 74.5, 65.5 | 68.4 | 60.6, 73.3, 72.1, 69.0, 64.3 | 69.0 | 62.7; 51.7 |
| renames, the same | 41.5, 53.7, 56.4, 61.2, 53.2 | 53.7 | 49.7, 58.8, 57.4, 54.9, 54.2 | 54.9 | 52.5; 34.1 |
| stats, the same | 154, 277, 282, 301, 275 | 277 | 195, 322, 286, 294, 285 | 286 | 241; 139 |
| troubled night, s | 15.56, 13.15, 11.56, 10.56, 11.29 | 11.56 | 14.68, 9.33, 8.71, 10.13, 10.49 | 10.13 | 11.22; 14.30 |
| its tasks' CPU, core-seconds | 97, 93, 89, 87, 90 | 90 | 103, 83, 79, 88, 92 | 88 | 88; 98 |
| its longest write stall, s | 0.64, 0.62, 0.62, 0.61, 0.62 | 0.62 | 0.68, 0.61, 0.62, 0.61, 0.64 | 0.62 | 0.61; 0.85 |
| its commit p99, ms | 469, 483, 496, 499, 522 | 496 | 517, 517, 534, 497, 540 | 517 | 493; 492 |
| its analysts' p99, ms | 32, 27, 25, 22, 27 | 27 | 41, 35, 32, 35, 39 | **35** | 22; 42 |
| its small jobs' p99, s | 0.59, 0.30, 0.27, 0.28, 0.24 | 0.28 | 0.92, 0.31, 0.25, 0.30, 0.37 | 0.31 | 0.25; 2.01 |
| the whole round, core-seconds | 1068, 1012, 971, 939, 994 | 994 | 983, 904, 878, 933, 975 | 933 | 1034; 989 |
| CPU that the host withheld, core-seconds | 252, 58, 16, 2, 6 | 16 | 213, 9, 9, 17, 11 | 11 | 17; 218 |

The host was busy during the merge's untimed round and the first pair. Those runs are kept.

- **Writing and sorting are level within the range of the runs.** But the merge wrote 1 to 4% more slowly in all five pairs. It always ran second, and the rate fell as the runs went on, which explains only
  part of that. We read the datanode's write lane in both, and found the same calls under new names. Five pairs cannot rule out a loss of about 2%.
- **The night is shorter in all five pairs**, by 12% in the medians.
- **The analysts' p99 is worse beyond the noise**, though well inside its guard of 100 ms. Their workload and the tasks' niceness are unchanged. `53304d3`'s line [also had 34 ms](runs/performance.md#at-90bbd2f).
  Our guess is that a shorter night keeps the cores fuller, so that they wait longer for one. We did not test it.

## Checks from outside

These ran once each, on a `quick` build of the tree just after the merge (`9ac2a94c`), before the mount and the staleness of jobs were rewritten. Builds ran beside them, for a
load of 35 to 50 on 32 cores, so the times are no benchmarks.

| check | result |
|---|---|
| `failover` | passed; the longest stall was 0.64 s, with the coordinator paused |
| `jobs`, `pipelines`, `tools`, `transactions` | passed |
| `reclaim` | passed; 337 MiB fell to 48 MiB within 30 s |
| `storm` | passed; 6,000 commits across a failover took 0.82 s |
| `export-keeps-swapped-files`, `snakemake-chmod-undoes-other-rule` | both bugs are gone |
| the 162 reproductions of earlier bugs | 158 passed, and the other four follow |

| reproduction | result | cause |
|---|---|---|
| `pyarrow-publishes-half-a-file` | fails | It asserts [withdrawn behaviour](python-without-guesses.md#tests-of-withdrawn-behaviour). |
| `fsspec-commit-publishes-half-a-file`, `python-run-commits-without-a-file` | cannot tell | The same: their controls leave a file open, which a commit now refuses. |
| `one-user-fills-a-nodes-memory` | cannot tell | It offers `pactfs/4` to `pactfs/9` in the handshake, and the protocol is now named `pactfs-format/2`. A copy that offers that name passes: 48 connections took the coordinator to 1,053 MiB, and its limit is 2,048 MiB of growth. |

The 13 reproductions that use Python first ran before the wheel was built, and could not import it. Their results are those of a second run, with fsspec 2027.1.0.

## The same checks with the new mount, witnesses and staleness

An independent checker ran these once each, on a `quick` build and a wheel of `b52bbdbe`, at a load of 65 to 95 on 32 cores.

| check | result |
|---|---|
| `released-folders` | passed; every byte and 166 facts that 0.1.0 had stored outlived a clean stop and a crash |
| `operations` | passed; 100,000 files came back unchanged |
| `failover` | passed; the longest stall was 0.65 s, with the coordinator paused |
| `jobs`, `pipelines`, `reclaim`, `tools`, `transactions` | passed |
| `storm` | passed; 6,000 commits across a failover took 1.44 s |
| the 29 reproductions of bugs in the merge, inputs, jobs, the cluster and the mount | all are gone |
| `mount-triggers`, 20 races of 4 s on two mounts | 18 were right. The others are [known](../README.md#open-bugs): `O_DIRECT` into a mapping beside a truncation lost 1,015 pages of 36,864, and a position after an append was wrong. |
| the 162 earlier reproductions | 153 exit 0, and the other nine follow |

Six assert behaviour that has been withdrawn.

| reproduction | exit | the rule now | its replacement |
|---|---|---|---|
| `open-file-stays-stale` | 1 | An open reader [keeps its version](versioned-mount.md#the-rules), and follows only appends. | `a_change_that_keeps_size_and_time_is_seen_by_the_next_open_and_by_no_earlier_one`, `a_reader_sees_one_version_of_a_file_that_another_mount_keeps_rewriting` |
| `mapping-stays-stale` | 1 | The same. Its two cases on one mount pass. | `mappings_and_sendfile_share_their_mounts_writes_and_follow_only_appends_of_others` |
| `open-file-loses-its-name` | 2 | Where a mount appends too, its readers see others' appends only on reopening. Its control does that. | `readers_follow_and_appenders_go_on_whatever_becomes_of_other_names` |
| `pyarrow-publishes-half-a-file` | 1 | Outside a transaction, [a `close` by Arrow's destructors saves](python-without-guesses.md#tests-of-withdrawn-behaviour). | `test_a_destructor_of_pyarrows_publishes_nothing_of_a_transaction_that_fails`, and the two tests of an `ExitStack` in `test_whole_files.py` |
| `fsspec-commit-publishes-half-a-file` | 2 | A commit refuses a file that is open, and its control leaves one. | `test_a_commit_refuses_an_open_file_whatever_holds_it`, `test_a_commit_refuses_a_file_that_was_abandoned` |
| `python-run-commits-without-a-file` | 2 | The same. | `test_run_never_commits_without_a_file_that_was_lost_in_silence`, `test_so_does_transact_under_run` |

Three can no longer set up their case. A copy of each, with one change to its setup and none to its verdict, exits 0.

| reproduction | exit | why | the copy's change | ordinary test |
|---|---|---|---|---|
| `one-user-fills-a-nodes-memory` | 2 | It offers 0.1.0's name of the protocol, which is no longer spoken. | It offers `pactfs-format/2`. | `a_users_connections_share_a_bound_on_memory` |
| `printed-worker-command-gives-away-its-key` | 2 | Its users write in `/`, which `init` [now closes](top-folder.md). | `PACTFS_OPEN_TOP_FOLDER=true` | `the_printed_command_of_a_worker_has_accounts` |
| `restored-namenodes-swap-in-anothers-bytes` | stopped after 600 s | After its restore, [commits wait](witnesses.md) until the rollback is accepted. | `admin accept-rollback --yes` follows the restore. | `no_block_id_is_used_again_after_the_namenodes_are_restored` |

The checker's run of the mount's own tests found [one deadlock](versioned-mount.md#what-the-tests-found), which was mended after these checks.

## Installing outside the checkout

From a clone of `9ac2a94c`, `scripts/package` took 12 minutes under that load. About 8 of those were the last step of the release build, on one core.

| installed by | then ran, from another folder |
|---|---|
| `apt install` of the .deb | a troubled night at a scale of 0.25, with all 40 outputs right; the k-mer and variant examples that the package holds |
| `pip install` of the wheel | the Python guide's job, read back through fsspec |
| `cargo install --git file://…` | the same night, with all 40 outputs right. It shared the clone's build folder, so it compiled nothing anew. |
| `pip install git+file://…` | the Python guide's job |

The systemd units were not started. Reading the packages found three faults. No page said how to install from a git URL, and `cargo install` ignores the repository's
`.cargo/config.toml`, which saves each command 50 ms, so the documented command sets that variable. The .deb's description named a mount helper that the merge left out. The Snakemake
and Spark packages still called themselves 0.1.0.

## The quick tier

At first `scripts/test-quick` ran every unit test. The simulator's scripts are unit tests too, and one of them had not ended after about three minutes, when the run was stopped.
Without the simulator, 270 tests take 16 s. Building them took 2 minutes more, with the dependencies built already.

## Timed with the witnesses, the new mount and staleness by rows

`abba8b6` and `cc08735` ran alternately as release builds, with no untimed round. The host was busy but for the fourth pair, and grew quieter throughout, which favours whichever ran second. That was `cc08735`.

| | `abba8b6` | `cc08735` |
|---|---|---|
| seconds that the processors waited for their host | 206, 138, 129, 1 | 159, 107, 59, 1 |
| `bench stream --block-kib 65536`, MB/s written | 513, 619, 660, 710 | 661, 652, 667, 676 |
| the same, MB/s read | 4,615, 5,173, 5,252, 5,937 | 5,161, 5,077, 5,737, 6,038 |
| `bench sort --block-kib 65536`, of text, seconds | 4.93, 4.32, 4.47, 3.57 | 4.15, 4.21, 3.86, 3.65 |
| `bench night --troubled --seed 6623`, seconds | 16.4, 15.0, 14.6, 11.4 | 14.0, 12.2, 11.2, 9.0 |
| its analysts' p99, ms | 35, 29, 25, 19 | 42, 38, 38, 35 |

The night is faster in every pair, and the analysts wait longer. In the one quiet pair writing was 5% slower and sorting 2%, so a small loss in writing is still likely.

## Whole runs of the tests

After the new mount, three whole runs at loads of 50 to 130 each had fresh clusters that were "not ready after 60 s": eleven at one time, then two, then one. In two of them a test whose mount is in the tests' own
process also got `EIO` after minutes, where by itself it takes 1 s. None of these failed by itself, and 3,292 fresh starts at a load of about 25 each took under 2 s.

We first suspected that the tests' process was starved. Then we caught a cluster whose third datanode had a log file and had written nothing after 20 s, so its start had stalled. A child inherits the files that other threads
have open on a mount, and closing those waits for that mount. Meanwhile it holds their pipes and ports. **That explains the stall but is not proven**, and it does not plainly explain the `EIO`.
`scripts/run-apart` now gives each test of the program its own process. No test, limit or seed changed.
