# Is each test that has changed since `e9bd3a6` as strict?

An independent reader, who wrote none of them, read the whole difference from `e9bd3a6` to `4d48eec` of every test, fault rig, model and planted bug that lost or changed a line.
**None that `e9bd3a6` had is weaker.** Of the later ones, [two demand something else](#younger-than-e9bd3a6) than they did. A link leads to an earlier verdict, with which this one agrees; other rows are this reader's alone.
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
| `model/model.cpp`, `check.sh` | More losses beside a declaration, and the first start. | [Stricter](namenodes-fixes.md). Every old run remains. |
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
| `faults/outside/judge`, `rig.py` (`e827013`) | A refusal of `admin forget` passes if it names a datanode that the scene had stopped, and the same command succeeds once that is back. | **The old judge was wrong**: it failed a refusal that O3 demands. The new one is as strict only together with `probe O3`, since the record cannot show that some block was on those two alone. That probe was run, with the program of `06686bb`, and held. It also let the refusal exit 3, which would wrongly say that it may yet take effect, so this reader made it demand 1. A record with four such refusals passes, and fails when spoilt in that way or five others. Nothing more is drawn from the seed. |
| `bugs/open/undecided-commit-is-cut-after-restores` | Replaced by three tests in the replica's `cluster.rs`. | **They demand something else.** The script wanted the namenode to stay out and `status` to say so, which [cannot be had](../bugs/undecided-commit-is-cut-after-restores.md), and it would still fail. The tests want the commit to be recovered by the runbook, on three routes. They are as strict about its last copy, and do not ask that anybody be told. |
| `bugs/open/read-into-a-mapping-is-lost` | It reads from a second mount. | As strict. The old case must now pass, in `..._outlasts_the_dropping_of_the_very_page`, with eight more. |
| `bugs/open/path-descriptor-sees-old-folder` | Its mounts may not trace it. | As strict. Both old cases must now pass, in `a_call_that_ends_with_no_request_...`. That test and the one above skip themselves where tracing is forbidden. |
| `mount/durability.rs`, `moved_folders.rs`, `outdated_pages.rs` | Imports. Five tests also check what the cluster holds. | Stricter. |
| `test_collector.py`, `test_sound_programs.py` | Three cases that were expected to fail must pass. | Stricter. The one that is still expected to fail is new. |
