# Is each test that has changed since `e9bd3a6` as strict?

An independent reader, who wrote none of them, read the whole difference from `e9bd3a6` to `4d48eec` of every test, fault rig, model and planted bug that lost or changed a line.
**None that `e9bd3a6` had is weaker.** Of the later ones, [two demand something else](#younger-than-e9bd3a6) than they did. A link leads to an earlier verdict, with which this one agrees; other rows are this reader's alone.
A second reader [went on to `27e99ad`](#from-4d48eec-to-27e99ad), and found two that had lost cases as a fix was partly undone.
All is by reading, unless a row says otherwise. Every patch applies, but none was run for this.

| file | what changed | verdict |
|---|---|---|
| **`crates/cli/tests/program`** | | |
| `hostile/forgery.rs`, `mod.rs`, `side_reads.rs` | New fields, set to the old behaviour. One more request must be denied. | As strict. |
| `hostile/nonsense.rs` | It sends `Renew`, the current version, and a cancel that names the holder. | [As strict](blocks-fixes.md), [also](late-fixes.md). |
| `jobs/data.rs` | The task no longer looks up the file that may change unnoticed. | [As strict](jobs-fixes.md). |
| `jobs/limits.rs`, `mount/mod.rs` | An import; a helper was split in two. | As strict. |
| `jobs/resuming.rs` | A new name in a globbed folder must be refused. | [Stricter](jobs-fixes.md). |
| `jobs/rights.rs`, `mount/transaction.rs` | Other ranges of accounts. | [As strict](blocks-fixes.md). |
| `jobs/tampering.rs` | The submitter makes the loop, since a task no longer can. A second test puts one at `cancelled`. | [As strict](jobs-fixes.md#the-last-fixes). |
| `mount/growth.rs` | Three tests demanded old sizes or a refusal, which were bugs. | [As strict](mount-fixes.md) about sizes and bytes. |
| `namenode_disks.rs` | Its helpers are shared. | [As strict](late-fixes.md). The same disks of 128 MiB, and no test's body changed. |
| **Other crates' `tests`** | | |
| client: `joining.rs` | The current version. The unknown one has its own test. | [As strict](second-fixes-workers.md). |
| client: `stage.rs`, `writing.rs` | New moods and delays, off unless set; imports. | [As strict](blocks-fixes.md). |
| commit: `protocol/node.rs`; replica: `log/tests.rs` | Marks have an origin. | [As strict](namenodes-fixes.md). |
| datanode: `orders.rs`, `support.rs`, `tickets.rs` | The new checksum; longer lines to rot. | [As strict](blocks-fixes.md). Wrong sums are still wrong. |
| datanode: `store.rs` | It demands at once what it waited for. | [Stricter](commands-fixes.md). |
| jobs: `scheduler/tests/mod.rs` | The wall clock moves too. | [As strict](jobs-fixes.md). |
| keeper: `datanode.rs`, `rig.rs` | Copies have three chunks. A fetch needs each from some running source, and replaces a rotten copy. Probes are answered, and disks can be full. | As strict. The real datanode fetches so. `corrupt` spoils all three chunks, so in older tests a fetch still needs one whole copy. |
| keeper: `main.rs` | All three corrupt copies must stay, where one did. | [As strict](blocks-fixes.md). |
| namenode: `service.rs` | `waits_for_room: false` and `first: None`. | As strict. Both are the old behaviour, and every assertion is the same. |
| namespace: `bad_input.rs`, `block_life.rs` | The new checksum. A fragmented file can now be truncated, so the bound is met by overwriting. | [As strict](commands-fixes.md). |
| namespace: `harness.rs`, `random.rs` | Thresholds, staging and new workloads. | [As strict](namenodes-fixes.md). The old workloads draw the same numbers. |
| namespace: `model.rs`, `script.rs` | New rules of `cp`; how a snapshot's reader is judged. | [As strict](commands-fixes.md). |
| namespace: `snapshots.rs`; net: `calls.rs` | Imports, and more cases. | As strict. |
| replica: `cluster.rs` | Damage fails the comparison too. `06686bb` copies folders without `cp`. | Stricter. The same files are copied at the same moments, and any error still fails the test. |
| replica: `harness/mod.rs` | `kill` drops its handle last. `76b3dbc` waits up to a minute for a killed node's [folder](../bugs/replica-test-finds-folder-locked.md). | As strict. It waits only where it panicked, and a lock that is never released still fails. It no longer shows that a node which is dropped inside a process lets go at once, which nothing promises: a real one is a process. |
| replica: `harness/fillable.rs`, `stallable.rs` | Reads can hang, and more calls are passed on. | [As strict](namenodes-fixes.md), once `write_back` had been restored. |
| **Tests beside the code** | | |
| `join/budget.rs`, `blueprint.rs`, `local_disk.rs`, `placement.rs`, `receipts.rs`, namenode's `ledger.rs`, `framing.rs` | Types, arguments and imports. | As strict. |
| jobs: `job.rs`, `shuffle/run.rs` | The format before this one; shelves that leave nothing free. | [As strict](staleness-fixes.md), [also](jobs-fixes.md). |
| mount: `locks.rs` | Gone with its code, since the kernel now keeps the locks. | Nothing is left for it to test. `locks_exclude_wait_and_end_with_their_holder` is unchanged. |
| **Simulator, model and benchmarks** | | |
| `check/decisions.rs`, `history.rs`, `main.rs`, `nemesis.rs`, `scripts/jobs.rs`, `tests/seeds.rs` | Origins, the new comparison, and more runs. | [As strict or stricter](namenodes-fixes.md). The same seeds are run. |
| `scripts/sick.rs` | A test that demanded a bug was replaced. | [As strict](namenodes-fixes.md). |
| the mutants `abort_unrecorded`, `replay_without_reads`, `safe_without_namenodes` | They follow the code. | The same mistakes: [the first](changed-fault-tests.md#changes-since-e9bd3a6), [the last](namenodes-fixes.md). |
| the mutants `missing_copies_stay_listed`, `repair_stops_at_two`, `safe_on_old_reports`, `trim_one_too_many` | The same. | [The same mistakes](blocks-fixes.md). |
| `verify/model/model.cpp`, `check.sh` | More losses beside a declaration, and the first start. | [Stricter](namenodes-fixes.md). Every old run remains. |
| bench: `fill.rs`, `phantoms.rs`, `plan.rs`; `scripts/test` | New fields; the index is made apart; a comment. | [As strict](commands-fixes.md). |
| **`faults`** | | |
| `run`, `load/driver.py`, `rig/nemesis.py`, `rig/interludes.py` | `--harsh` and `--block-size`. | [As strict](changed-fault-tests.md#changes-since-e9bd3a6). Without them the faults, draws, waits and workloads are what they were. |
| `checker/health.py`, `rig/cluster.py` | Three excuses that only `--harsh` gives; random accounts. | [As strict](second-fixes-jobs.md). |
| `rig/disk.py` | Rot spares `spare-room`. | [As strict](namenodes-fixes.md). |
| `load/patcher.py` | One write for each line. | [As strict](changed-fault-tests.md#the-patchers-lines-and-runs-that-rot). |
| planted bugs 5, 6 and 7 | Context, and in 6 the layout of one added field. | The same bugs. |
| planted bugs 8 and 11 | Changed, and changed back. | They are as in `e9bd3a6`, and `close` and `fsync` still pass through what they spoil. |
| planted bug 10 | Context. | The same bug. The mount's new second try is only for a stale path, so it does not hide the planted `EIO`. |
| planted bug 19 | It moved with the comparison. | [The same bug](jobs-fixes.md). |

## Younger than `e9bd3a6`

These changed after `06686bb`. Earlier changes to such tests are judged in the other reviews of this folder, and were not read again.

| file | what changed | verdict |
|---|---|---|
| `verify/faults/outside/judge`, `rig.py` (`e827013`) | A refusal of `admin forget` passes if it names a datanode that the scene had stopped, and the same command succeeds once that is back. | **The old judge was wrong**: it failed a refusal that O3 demands. The new one is as strict only together with `probe O3`, since the record cannot show that some block was on those two alone. That probe was run, with the program of `06686bb`, and held. It also let the refusal exit 3, which would wrongly say that it may yet take effect, so this reader made it demand 1. A record with four such refusals passes, and fails when spoilt in that way or five others. Nothing more is drawn from the seed. |
| `bugs/open/undecided-commit-is-cut-after-restores` | Replaced by three tests in the replica's `cluster.rs`. | **They demand something else.** The script wanted the namenode to stay out and `status` to say so, which [cannot be had](../bugs/undecided-commit-is-cut-after-restores.md), and it would still fail. The tests want the commit to be recovered by the runbook, on three routes. They are as strict about its last copy, and do not ask that anybody be told. |
| `bugs/open/read-into-a-mapping-is-lost` | It reads from a second mount. | As strict. The old case must now pass, in `..._outlasts_the_dropping_of_the_very_page`, with eight more. |
| `bugs/open/path-descriptor-sees-old-folder` | Its mounts may not trace it. | As strict. Both old cases must now pass, in `a_call_that_ends_with_no_request_...`. That test and the one above skip themselves where tracing is forbidden. |
| `mount/durability.rs`, `moved_folders.rs`, `outdated_pages.rs` | Imports. Five tests also check what the cluster holds. | Stricter. |
| `test_collector.py`, `test_sound_programs.py` | Three cases that were expected to fail must pass. | Stricter. The one that is still expected to fail is new. |

## From `4d48eec` to `27e99ad`

Another independent reader, who wrote none of these but the one change that is marked. Every patch applies, but none was run for this. No test that `e9bd3a6` had became weaker.

| file | what changed | verdict |
|---|---|---|
| `verify/faults/outside/judge` (`b0dc2ea`, `1473912`) | An owed refusal of `forget` could exit 1 or 3, and then only 1. Now it must exit 3 if it says that the datanode is written off, and otherwise 1. | Each message has one right code, so it is stricter than at `4d48eec`. `b0dc2ea` was wrong once `forget` [told of a late refusal](../bugs/refused-forget-writes-datanode-off.md), since 1 says that nothing changed. The judge takes the message's word for that. `probe O3` still demands 1 where both were down beforehand, and `a_refusal_to_forget_a_datanode_changes_nothing` that nothing is written off. |
| `jobs/resuming.rs` (`119b291`) | In `a_resumed_job_publishes_nothing_…`, `listed` removes a name where it added one. `globbed` reads an added one, and `beside` must publish. | **Weaker by one case**, since that part of the fix [was undone](../bugs/fault-runs-samples-cannot-resume.md) to pass an unchanged fault test. The case is now `bugs/open/resumed-listing-shows-own-names`. `beside` demands the very publication that this script calls a bug, and checks no content. |
| `jobs/resuming.rs` (`228f2c0`, `5a96348`) | Three more cases. Every `setup` has a mount, and tasks run without accounts of their own. | Stricter. Each old case has the same commands and verdict, and a refusal must still name the job's own change. Accounts play no part in that. |
| `mount/outdated_pages.rs` (`3465a9d`) | Two tests no longer try `readv` or `preadv`, and one tries `pread`. A third fills a write-only mapping by `read`. | **Weaker**, since that part of the fix [was undone](../bugs/readv-writes-outside-its-buffers.md). No test showed the loss that came back, so this reader added `readv` to `bugs/open/read-into-a-mapping-is-lost`. It showed in 15 runs of 15, and not on the program from before. |
| `mount/faults.rs`, `namenode_history.rs`, `namenode_room.rs`; client: `reading.rs`; keeper: `rot.rs` | Imports. | As strict. |
| client: `stage.rs`; keeper: `log.rs` | New delays, restarts and answers, off unless set. | As strict. |
| replica: `a_namenode_with_little_room_flushes_as_often_as_catching_up_needs` | Nothing. | It demands the same, but [later flushes](../bugs/tight-namenode-waits-for-timed-flushes.md) would probably let it pass without its own fix. |
| `verify/model/model.cpp` | No declaration is made beside a namenode that no view has installed, unless all are blank. | It has fewer schedules, and the same invariants. The code [refuses those declarations](../bugs/declare-lost-beside-a-blank-namenode.md) too. |
| the mutants `job_seal_ignores_records`, `unlisted_copies_kept`; planted bug 5 | Context alone. | The same mistakes. |
| `python/tests` | Only additions. | The three cases that had to pass at `4d48eec` still must. One more is expected to fail, for a new bug. |
| **`bugs/open`** | | |
| `lost-writes-fail-readers` | It pauses the datanodes, and not the namenodes. | Narrowed, and as strict about the rest. The old case must now pass, in `an_outage_costs_an_idle_writer_nothing_…`. |
| `read-into-a-mapping-is-lost` | Its one mount may not trace it. | Narrowed. A source on another mount must now pass, in `..._outlasts_them_if_the_source_is_on_another_mount`. |
| `rwf-append-overwrites-anothers-append` | The other append comes after the write, and not before it. | Narrowed. It is now marked as a race, so CI will not notice if it stops showing, and it asks only that the other's bytes survive. |
| `link-through-link-loses-replaced-file`, `repeated-after-ignores-folders-copies` | Removed. | Fixed. An ordinary test makes the same demand of each. |
| `failover-lets-drain-pass-open-blocks` | Removed. | Fixed. Two tests of the keeper have its cases, but stand in for the sessions, so [their part](../bugs/failover-lets-drain-pass-open-blocks.md) has no test. |
| `restart-lets-unread-copies-displace-good-ones` | Removed. | Its test demands that every copy be read. The script itself [passed only because `wait-safe` timed out](../bugs/restart-lets-unread-copies-displace-good-ones.md), so no run has shown the files to outlast the loss of the other disk. |

The README's 32 known issues match the 27 scripts and the 6 Python cases that are expected to fail, of which `pyarrow-publishes-half-a-file` has two. A script need not show every route that its issue names.

## Two waits for compaction

`a_coordinator_on_older_rows_…` in `namenode_history.rs` and `no_block_id_is_used_again_…` in `datanode_disks.rs` waited for a log of 64 appends to have at most 8 blocks, and now wait for fewer than 64.
A third reader, who did not write that change, finds both **as strict in what they are there to show**, by reading alone. The old wait was wrong: a file is queued at every 32nd fragment, so a pass that
runs late among slow appends can leave up to 31 for good. Each append makes a block, so fewer than 64 means that compaction has swapped a run, and in so small a file every run begins at the first byte.
So the first test still has a block of compaction's that the older rows never knew, and the second still compares the id of such a block. Their verdicts are unchanged. They no longer show in passing how far a log is compacted.

Another independent reader finds, by reading, that the old `a_check_finds_missing_unlisted_and_corrupt_copies_in_its_range_alone` was wrong. It never gave the unlisted copy a verdict, yet demanded that the check end, which is what let unread copies displace good ones.
The new one is as strict: it demands the same missing, unlisted and corrupt copies and the same counts, and also that the check not end before the verdict. It adds no race.

`a_worker_that_was_wrongly_said_to_have_ended_has_its_long_lease_again` failed on seed 0 once other changes had shifted the simulator's draws. An independent reader finds the old test wrong: its pause of 25 s is 31.25 s on a scheduler whose clock is fast, and after 30 s a silent worker is rightly given up.
The pause is now 23 s, and as strict on its four seeds. In the author's runs with the worker's lease cut to 20 s, the lease ended the attempt on all four, against three before. On a coordinator with a slow clock, other draws might let it miss that.

## The versioned mount, and Python's lost files

An independent reader, who wrote none of them, read every changed line of the mount's program tests from `abba8b6` to `b52bbdbe`, and of the other changes below, against [the new rules](../versioned-mount.md).
**Six tests and the second judge had lost more than the rules withdraw, and are restored.** The restorations are this reader's, and have had no second one.

| test | what was lost | now |
|---|---|---|
| `mapped_at_random.py` | It locks a whole file through the mount, so no two calls on a file overlap. One mount's programs may still overlap. | `so_do_those_of_one_mount_that_come_at_the_same_time` runs nine processes under the old local locks on slots. Its first run failed, at the one place where the old program read a slot that it had not locked: the end before its first append. It now reads that append there. |
| `two_mounts_that_rename_and_remove_…` | Its two forebears raced 25 times under the default timeout. It raced twice, under 100 s. | Eight pairs race twice each, with both renames and removals, under the default timeout. Every round's bytes are checked. |
| `a_store_that_was_not_synced_…` | The half that ends in `close`. | Both halves run. The other mount's timeout stays at 300 s, since it now waits for an idle holder. |
| `what_is_read_into_a_mapping_outlasts_another_mapping_…` | The truncation from another mount had no replacement. | `what_is_read_into_a_mapping_is_refused_aloud_…` demands `ESTALE`, and the other's file. |
| `a_busy_mapping_undoes_no_commands_write_…` | Its second half needed no command. | `a_store_that_puts_back_what_a_write_has_replaced_is_kept` |
| `an_open_file_that_is_put_in_place_by_a_link_keeps_that_name` | It went with its code, but a user can see what it tested. | `a_writer_whose_file_is_put_in_place_by_a_link_outlasts_many_other_links` |
| the second judge's M5 and M3 (`6c82f693`) | Following was demanded only if no fault had come since 6.5 s before the reader's `open`. In two records that left 1 of 351 and 50 of 652 reads that had an append to follow. M3 judged 1 read where it had judged 19. | Only a fault at the read, or in the 1.2 s before it, excuses it: 83 and 184 are judged. M3 judges as many as it did. Near a fault it still demands less than it did, since a cached read asks nobody. |
| its allowance for a write under way (`f8ac8f9c`) | Any answer passed. | It must be one version's bytes, but for one stretch of the other's, as all four such reads in three records are. The record has only a CRC, so 13 of 2,000 wrong pages passed in a trial, and a sound read with more cuts would fail. |

Those three records get the same verdicts as before from the restored judge.

| the rest | verdict |
|---|---|
| The other tests in the journal's table | As strict. Each demands an exact error, and the exact bytes that are left. |
| `writes_that_are_yet_to_commit_do_not_hide_anothers_size` | It takes two sizes where it took one, as rule 1 makes it. It still fails if the other's append is hidden, and now also checks the bytes. |
| Changed, and not in that journal: `a_store_through_a_mapping_undoes_no_other_write_to_its_page`, `a_lease_outlasts_its_coordinator` | As strict. Each lost a store after another mount's write, which rule 2 refuses. The first demands that refusal. |
| The same: `a_file_that_is_cut_and_grows_again_…`, `sendfile_sees_the_growth_…`, `an_open_file_outlives_the_removal_…` | As strict. They reopen, only read, or take a lock, where rule 1 requires it. |
| The same: `open_files_follow_their_folder` | As strict. It closes the descriptor that truncated, since that commits with the writes. |
| Removed, and not in that journal: two more unit tests of `nodes.rs`, and those of `stores.rs` and `write_order.rs` | The search by name, the twins and the order of writes have gone, so nothing is left for them to test. |
| The first judge's lists (`6c82f693`) | As strict. A read may end with appends of its own mount that are under way, each once. It must still have every commit before them, which its unit test shows. |
| Its `_remove`, `hold_lock` and `rewrite` | Stricter. No `ESTALE` is excused after a rename, and the new races draw their numbers last. |
| Its `paint_beside` | As strict about bytes: only a store after the other mount's write may be refused, and must then be absent. That mount takes about 7% of the turns where it took half, since each waits for an idle holder. |
| The second judge's M8, and sizes during a write (`f8ac8f9c`) | M8 is new. A size between two versions passes only on the writer's mount, at a page's end, while that write is under way. |
| `6107edec` | The recorder's Python lane is again the one from before `6c82f693`. |
| Planted bugs 8 to 11 and 14 | The same mistakes, but 8 spoils only `close`, and no planted bug spoils `fsync`. They were not run for this. |
| Python's tests (`9f277437`, `2a105e67`) | Stricter than before both. No assertion went, and any test fails if it leaves a loss unreported. `test_a_library_that_fails_halfway_…` allows a `FileLost` without demanding it, and now waits for every file to end before it looks. |
| `hostile/nonsense.rs` (`61f28e99`) | As strict. A report with marks and no filesystem is refused at once, so clearing them lets as many be heard as before there were marks. No invented mark reaches the code that compares marks. |
| The simulator's `--reads`, after seed 13230083 (`ef71d8c0`) | The old test was wrong: it judged a resumption before commits that came ahead of the scheduler's check. As strict about a resumption that is allowed. A refusal is judged again only if others were set to work, and must then be one that the model allows. A needless one could pass if they made the job stale just after the check. |
| `a_big_tree_is_cloned_whole_…` (`116e34c7`) | Its bound rose by the one byte that the row gained, and again has no slack. A row for each file would exceed it many times over. |

Each of the mount's mended scripts in `bugs/open` has an ordinary test. Two of those were weaker than their scripts.

| script | test |
|---|---|
| `chmod-hides-growth` | `mappings_and_sendfile_share_…`, which waits for the growth and does not time it |
| `chmod-stops-open-descriptor` | `rights_are_checked_only_when_a_file_is_opened` |
| `delayed-stat-hides-commands-append` | `no_open_lacks_a_commands_append_…`. **Restored** from 60 rounds to 200, with the link removed by another process. |
| `link-by-descriptor-gives-enoent` | `an_open_file_can_be_linked_after_…` |
| `link-gives-enoent-beside-unlink` | `a_link_is_made_beside_the_removal_of_another_and_stats` |
| `lost-writes-fail-readers` | `an_outage_costs_a_writer_nothing_…` |
| `path-descriptor-sees-old-folder` | `a_call_that_ends_with_no_request_…`. **Restored**: it never used the `O_PATH` descriptor, and now demands `ESTALE` of that too. |
| `read-only-mapping-misses-command` | `a_reader_keeps_its_version_whatever_commands_do` |
| `run-mount-mapping-undoes-pwrite` | `a_busy_mapping_undoes_no_write_to_its_page` |
| `run-mount-merge-undoes-command`, `store-undoes-commands-truncation` | `a_command_cannot_change_a_file_that_is_open_for_writing_…` |
| `rwf-append-overwrites-anothers-append` | `a_write_with_flags_of_its_own_…` |
| `second-mount-of-transaction-loses-write` | `a_second_mount_of_the_transaction_is_the_first_in_another_place` |
| `sendfile-can-copy-padding` | `sendfile_copies_no_padding_…` |
| `writev-append-is-torn` | `appends_of_many_parts_from_two_mounts_land_whole` |

## From 0.2.0 to `efc7fe56`

An independent reader, who wrote none of these changes, read every test, rig, model and planted bug that lost or changed a line. **Two had become weaker, and both have been mended.**

| test | verdict |
|---|---|
| The simulator's model of staleness (`5d2def09`) | Stricter about what `data` must withhold. It also allows withholding wherever others have disturbed a row, as the new rule does. But it was **weaker** about staleness: where an answer might have been withheld, its rows no longer counted as seen, even if the task was shown them. Since `c8b80157` they count unless it was withheld. That mend is this reader's, and nobody else has checked it. |
| `namenode_jobs`, both (`73e61a86`) | **Weaker**: room could be made before any job had been refused. Since `09e0c49b` they wait for every job's refusal, and a third has a manifest wait alone. Now stricter. |
| `namenode_room`, the two on the reserve | Stricter: no logs in the reserve, and exact sizes for the errors, where there were wide ranges. |
| `so_is_the_memory_that_they_hold` | As strict, for the new rule: the transaction waits where it was aborted, and goes on once there is room. Its budget is 8 MiB for all users, and was 1 MiB for each, but it must still be stopped within 20 clones. |
| `a_replay_that_a_second_failover_interrupts_…` | As strict. It replays one request at a time, as all clients did, or no failover would meet it. So a replay in bulk is interrupted only by random seeds. |
| `accepting_a_link_in_place_of_a_folder_…` | Stricter: both jobs must be up to date first, and the refusal must name the file. |
| `bugs/open/lock-changes-anothers-version` | Removed with its bug. The race `lock_beside_reader` demands the same, under faults. |
| `upgrades.rs`, and `upgrade` in the fault check | As strict, with format 3. The latter's unit test was left at 2 and failed, until `1971663c`. Both begin in format 1, so only `verify/upgrade` tries the step from 2 under load. |
| Both fault rigs, `verify/crowd`, `accounts.rs`, `cut_links.rs` and `peak_memory_mib` | As strict. They signal or measure a worker's executor, which now has its tasks. The thin parent's memory is not measured. |
| The simulator's wiretap | As strict. It remembers views and votes across a rollback, and judges confirmations that come as calls. |
| The simulator's knobs | Every seed now has the shorter silence too, so old seeds no longer run as they did. |
| `verify/mount-model` (`ddf82085`) | As strict, for the new lock rule. A lock may be refused only beside an outdated reader that has asked for none. It is stricter about that reader's bytes, and about all that an `fcntl` lock covers. |
| The simulator's check of what snapshots need (`e5961b11`) | As strict, for the new rule. A pin needs less only once it is narrowed and its job has no `data`. What it then needs comes from the job's name, and not from the product's list of files. |
| The simulator's `--streams` | It has more sizes, and keeps some copies for the whole story, so that one which is left behind shows. Fewer seeds try the expiry of an idle copy. |
| `timeouts.rs` | It has the new range and example. |
| Planted bugs 3, 8, 9, 12, 15 and 18, `job_fall_back_over_saved_run`, `safe_on_old_reports`, `query_unconfirmed`, `read_any_arbiter` and the two `reads_own_*` | The same mistakes, in moved or renamed code. They were not run for this. |
| `verify/formats/2/schema.txt` | One field was renamed, which changes no byte. |
| All others | New fields set to the old behaviour, and new names. |

## A path that exists in every commit

`a_path_that_exists_in_every_commit_is_always_found` got `ESTALE` once in a whole run, and once in 24 copies side by side. It swapped two folders back to back, so a call could meet two swaps,
which the mount's contract lets fail. The 40 swaps still race six threads, and no error is excused. But every call now ends, and one more refreshes the kernel's names, before the next swap.
An independent review found it as strict. It noted that the guide was widened with it: one swap in the 100 ms before a call and one during it can also give `ESTALE`.

## From 0.3.0 to `7cbc1e1f`

An independent reader, who wrote none of them, read every test, rig, model and planted bug that lost or changed a line since `2839c0df`. **None that 0.3.0 had is weaker.** One younger planted bug was dropped. All is by reading.
Tests that were both added and changed before `7ce8e77d` were not compared with their first forms.

| what changed | verdict |
|---|---|
| `jobs/data.rs`: `a_read_that_fails_is_neither_published_nor_held_against_the_task` | As strict. It killed every datanode, which a task now waits out. They now report but cannot be reached, so the read still fails. The timeout and every assertion are the same. |
| `documents.rs` leaves out the guide to batch scripts | As strict. The guide is new, and `mount/slurm.rs` runs its examples. |
| `hostile/nonsense.rs` | As strict for the old requests. The three new ones get no good ticket, so it shows only that they are answered. |
| The simulator's faults have `Maintenance` | As strict, but **every seed now draws other faults**, so those that once failed no longer repeat their stories. Each older fault is dealt a little less often. |
| The simulator's datanodes begin in the newest format, and summarize at once | As strict for format 4. It tries no datanode that has yet to hear of the upgrade, and fewer starts with no summary. |
| The simulator's `--streams` replaces the next disk as soon as `wait-safe` returns | Stricter. It used to sleep, so that writers could mend their copies. |
| The simulator's checks of blocks at rest, of good copies and of deletions | The same for copies. A fragment may be deleted whenever its row does not list it and a good one of its number exists. |
| `checker/operations.py` expects format 4 | As strict. Its own test still said 3, and failed until it was changed too. |
| `bugs/open/datanode-outage-reruns-task` is gone | The bug is fixed, and has ordinary tests. |
| Planted bug 26, `free_while_superseded`, `last_copy_written_off`, `safe_before_inventory` and `waiting_forgotten` | The same mistakes, in moved code. They were not run for this. |
| The mutant `batch_nonces_forgotten` is gone | **It marks a gap.** The simulator did not find it, so it does not show that a submission which is sent again across a checkpoint is recognized. |
| `recorded_folders.rs` and `scripts/record-format` | As strict. The older records still start their three datanodes. |
| All others | New fields and arguments set to the old behaviour, and shared helpers. |

## From `7cbc1e1f` to `315db454`

An independent reader, who wrote none of them, read the fault tests that their authors had changed. One has become a little looser. Verdicts are by reading, unless they say otherwise.

| what changed | verdict |
|---|---|
| `jobs/restarts.rs` knows a process by its id and its start | As strict. It now also requires that the task was running when it was found. |
| `jobs/sealing.rs` kills the standby scheduler first | As strict. Its subject is a commit that races the seal, and both answers are the same. A standby was never part of that. |
| `last_copy.rs` and `namenode_*.rs` open a copy of the store, where they searched its file | Stricter, since the row must be live and its flush finished. |
| They rot, or search for, the middle of a name | As strict. Each caller of `rot` requires a hit. A search for `newer` is shorter, but nothing else that those clusters store has the word. |
| `after_a_restart_with_its_store_given_up` waits until that middle has left the file | **Looser; not mended.** Nothing shows any more that it had been there, so a change of compression could end the wait at once. It should require that first. |
| `a_namenode_keeps_commits_that_a_view_of_older_backups_lacks` waits for a view with an arbiter | As strict. Without one, the kill that follows rightly stops the others, which is not its subject. |
| A maintenance is no longer refused for a block with two copies on one machine | Rightly withdrawn: the block is now copied first. The new test has the same block, and requires two other machines on the disks when the grant comes. The refusal is still required where no place exists. |
| `jobs/logs.rs` prints 300 bytes of stderr, where it printed 6 and 5 | As strict. Up to 256 bytes now stay in the note, so the old sizes no longer reach a file. It also requires that a short one is readable with the datanodes down. |
| `jobs/site_path.rs`: a link that climbs above the site path leads nowhere | Rightly withdrawn. The old answer was another file than the link names on a machine. The new one is exact, and `site.rs` adds three refusals. |
| `harsh.py` gives cold folders names that do not compress, and rots the middle of one | As strict: without that the folders would not fill their pages. A rot that found no place would have passed in silence, so the record now counts the places. |
| `test_operations.py` expects format 4 | As strict. |
| `aftermath.py` truncates scripts' texts before `reclaim` is judged | No limit moved, and no other run has such files. **It marks a gap**: the fault check does not show that they go by themselves after their hour. |

### Decoding with few datanodes, and proving by stripes

The same reader looked for a loss in `bd02a81e` and `92a6873f`, and found none.

- The new rule deletes fragments, and never a whole copy. Copies still go only upon a proof of twelve, or as a surplus.
- A fragment makes way inside the sequencer, with no order running. Only pieces on datanodes that are reporting, staying and out of maintenance are counted.
  The place that it frees is the next copy's, so no second goes until that copy exists.
- Its "three losses" are of datanodes. They are machines too only if the fragments were on twelve machines, as they are unless crowded.
- The fragments that it counts on have not just been read. With unknown rot in four of the other eleven, the one that goes would have been needed. Trimming a copy takes the same kind of risk.
- A proof by stripes refuses a fragment that is replaced between two stripes, and no stripe can be left out, since the block's sum covers all.
- The fault check has 24 datanodes, so **only the simulator's `--fragments` and one program test reach this rule.**

### Three later changes

- `a_survey_does_not_pass_over_a_block_on_one_machine_because_that_is_being_drained` now fills the other machines, where it stopped them. By the same reader, that is as strict.
  Its old set-up needed a commit that is now refused, the block still has both copies on one machine, and every later line is the same.
- `outcomes_cannot_fill_the_disks…` has disks of 48 MiB, and not 128. That is as strict: it failed because its flood no longer filled them, so it had not reached its subject.
- The simulator's test of a maintenance's deadline sleeps by the new coordinator's clock. That is as strict: both moments are the same on a true clock.

The reader itself changed how the fault check slows a worker, which [makes that worker slower](../runs/promise-checks.md#as-the-last-features-of-040-landed) and so easier to name. No limit moved. That change needs another reader.
