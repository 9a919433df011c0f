# Review of the merge of `abba8b6` with `53304d3`

An independent review of [the merge](../reunion.md), as it stood at `d3780de6`. It asked whether a fix of release 0.1.0 was lost, whether a test got weaker,
and whether the upgrade works as written. The first four finds come from an earlier reading that left only its commits. We read those, and ran their tests.

## Finds

| find | kind | mend |
|---|---|---|
| A cluster that was killed during `finalize` was served by 0.1.0, which spoilt the usage. | wrong answer | The commit itself stops that release. |
| `keep_replaced` above a year counted as one year, and so did `audit --since`. | loses data | Both take the time as written. |
| `cp --at` restored a link where `cp` follows it, and dropped folders' numbers of copies. `import` and `export` left two names one file after they had been parted. | wrong answer | Fixed. |
| `user add` failed while namenodes ran but could not commit, where 0.1.0 worked. | availability | It writes an unregistered key. |
| The mend for `cp --at` knew the link's file by its inode in the snapshot. Once that file had been replaced, `cp --at S -r /link /file` put a link to itself in its place. | loses data | A link from a snapshot replaces nothing. |
| `import` gave a file that it brought up to date its folder's number of copies, even if the file had been given more. | fewer copies than asked | It keeps the higher number. |
| Four tests of 0.1.0 were lost with `mount/posix.rs`, though the journal said that they had moved. | weaker tests | See below. |
| An `ExitStack` that holds `fsspec.open(url)` saves half a file if only its clean-up fails. The manual implied that it does not. | wrong manual | The guide and the changelog say so. |

## Was a fix lost?

We found none. We ran the merge's scripts again in a scratch clone, to get the 165 items that both lines changed and that merged with no marker.
Then we compared each function, type and constant of `abba8b6` with its counterpart, token by token and through the map of renames.

- We read every difference in the 165 items. They add the other line's features, or rename.
- We read every other item from which three or more tokens that a fix had added were gone: 55 of them. Another 21 had no counterpart by name, and we did not trace each.
  Where code had moved we read it in its new place: the commit's passes through the sequencer, the limits on sessions, the timeout of a put, the check of a tunnel's peer, and the check for links that publication would break.
- Gone on purpose are the bypass of bash and the worker's copy of its program ([both measured](../cpu-of-a-night.md)), and a stream's check of its first byte, which [versions replace](../merge-client.md#a-stream-knows-its-version).

This method does not see a fix of one or two tokens outside the 165 items, a change in the order of items, or a caller that no longer calls a guard from new code.

## The upgrade

We followed [From 0.1.0](../../docs/operating/upgrading.md#from-010) with the released program, on a local cluster of 13 processes: 0.1.0, 0.2.0, back, 0.2.0, `finalize`.
At each change there was a running, a resumable, a waiting and a published job of a user who needed the groups in her key, a revoked key, hard links, and snapshots with later writes.

- Listings and bytes, now and in each snapshot, were equal before and after every change.
- All nine jobs gave the right output. Only the task that had been held, or had failed, ran twice, and each task's append landed once. Published jobs stayed up to date, and one went stale when a file that it had read changed.
- 0.1.0 opened what `import`, `cp --at`, `replace`, `node rewrite` and `user add` had written before `finalize`. Quotas and FIFOs were refused until then, with the next step in the message.
- After `finalize` the counted bytes agreed with `du`, and 0.1.0 refused the folders. `fsck` passed each time.

The packages and systemd were not used, and no mount was open.

## Tests that changed

We compared every test and helper of `abba8b6` in the same way, and Python's by syntax tree.

### Rust

| test | verdict |
|---|---|
| About 120 that only follow a rename or a new field, gain cases, or say which refusal they expect | As strict, or stricter. In CI a skip now fails. |
| `names_links_modes_and_times`, `open_files_outlive_their_names`, `a_folder_of_several_pages_is_listed_whole`, `random_writes_truncates_and_reads_agree_with_a_vector` | **Lost.** They pass on the merged tree. The new mount's `posix.rs` has every line of them. |
| `only_a_program_and_plain_words_bypass_the_shell` | Rightly removed, with the bypass. |
| `a_bad_batch_line_spoils_nothing_else` | Its rule was withdrawn. The replacement has all of its lines and checks both labels for each, so it is stricter. |
| `batch_lines`, `ids_and_labels_that_are_long_numbers_are_not_rounded` | As strict. They expect exit 1 by the same rule. |
| `a_task_under_an_account_of_its_own_can_mount` | Stricter: where it skipped, it checks the refusal. |
| `what_a_users_tasks_print_cannot_use_up_the_reserve`, and `add_notes` | As strict. It has [the other line's form](changed-fault-tests.md), with random bytes. The disks, the 70 MiB, the 4 MiB and the 100 s are the same. |
| `a_lease_whose_recall_is_ignored_is_broken`, `nobody_acts_for_a_user_whose_name_would_overfill_a_batch`, `forged_records.rs` | As strict. Another role does the setting up, and the assertions are the same. |
| `a_peer_of_another_version_is_refused…`, `a_participant_of_another_version…` | Stricter: they include 0.1.0's versions. |
| The namespace's random tests, and the simulator's workloads | The same assertions and numbers of seeds, over more operations. A seed gives another history than it did, so no seed still stands for a past failure. |
| The fault check | As strict. It gains interludes and closing scenes, and builds the `quick` profile. We did not judge the planted bugs. |

### Python

Of 305 tests, 89 are gone by name, and ten changed. Those that went belong to the families that [the journal lists](../python-without-guesses.md#tests-of-withdrawn-behaviour), whose rules the design withdrew.
We judged them by family, and read the replacements for commits, destructors, stacks, late work and spliced reads.

| tests | verdict |
|---|---|
| A commit closes or refuses open files | Stricter. Every open file is refused, whatever holds it, and nothing else of the transaction appears. |
| Footers, C++ destructors, other threads' failures; late work of `with spec.transaction`; writing through caches | Protection was given up on purpose. The replacements assert the new rule exactly, and that a transaction still takes all of it back. |
| `test_an_exit_stack_that_fails_publishes_nothing` | **Weaker.** Its failure moved from the clean-up into the block. The old case is asserted only for files that the stack entered itself. fsspec's `OpenFile` drops the exception, so winning it back takes a patch or a guess. |
| `test_an_outage_is_never_a_short_answer`, `test_a_mapper_can_omit…` | As strict for `spec.get_mapper`. `fsspec.get_mapper(url).clear()` hides an outage again, which the changelog now says. |
| The seven others that changed | As strict under the new rules. |

Three reproductions of mended bugs were withdrawn. We ran each against the package, with fsspec 2027.1.0 and pyarrow 27.

| reproduction | as it was | verdict |
|---|---|---|
| `fsspec-commit-publishes-half-a-file` | Its control leaves a file open, and is refused. | Rightly withdrawn, and nothing is lost. With a `close` in the control, all of its checks pass. |
| `python-run-commits-without-a-file` | The same. | The same. |
| `pyarrow-publishes-half-a-file` | It fails: three of its four ways publish half a file. | **Protection was lost.** The design gives up the two by Arrow's destructors. It does not name the third, the `ExitStack` above. In a transaction all three are taken back. |

## As an operator

| what | faults | result |
|---|---|---|
| `import`, `export` and `cp --at -r` of 6,167 names, with hard links, odd names, a FIFO, closed folders and sizes around 4 MiB | Each of the first two was killed and run again. The coordinator was killed beside all three, and a datanode once. | Every copy had the original's bytes, modes, times and links. |
| Quotas | The same failovers; an import past a quota | The counted bytes agreed with `du`. The import showed nothing, and removing its draft gave all back. |
| `user revoke` during a job and a `pactfs run` | A failover | Nothing committed later. With a new key the job resumed, and the old key stayed refused. |
| `node revoke` of a worker and a datanode | | Jobs and `export` went on. |
| `keep_replaced` | The coordinator and the scheduler were killed about as the job ran. | The old output was kept whole, closed to others, and included in `export /`. Moved back, it made the job stale. One that was moved out outlived its folder's time. |
| The audit log, after all of that | Kills, and a restart of the cluster | Each record that we missed lay in a stated gap. |

## Left as it is

- A user with too many files cannot run a job that only removes. It is refused at submission, with the quota's name, and changes nothing. `pactfs rm` works, and [the manual](../../docs/concepts/quotas.md) says so. An exemption would let any job pass the quota with its own folders.
- A replaced output counts towards a quota for its day. A job that is run three times in a day needs room for three outputs, and the refusal does not say where the space is.
- `cluster up` waits 60 s for a datanode that was revoked and not yet removed, and then stops the whole local cluster. The runbook removes it first.
- An orderly stop loses the audit log's last second, as a crash does. We lost two `node revoke` lines so. The manual says that, and the log shows the gap.
- Before `finalize`, `user set` says that there is no such user, and not that the upgrade is unfinished.
