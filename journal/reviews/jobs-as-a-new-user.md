# Review: jobs as a new user meets them, and the known bugs

An independent review of the program at ef39a37. It took what had been asked of jobs a sentence at a time, and tried each on a local cluster from the
documents alone, as an ordinary user whose tasks ran under accounts. What it did not try, it matched to a test. It used a build for debugging, on a busy machine.

## What held

- The example from FASTQ to VCF ran as its README says: submitted at once, failed for its bad sample, and resumed with only that sample aligned again.
- So did `each-line`, `bytes`, `env`, `cores`, `data`, `outputs` with its refusals, `after`, the doubling of memory, the limit on processes, names by user, joining a stale
  job, waiting for descendants, `logs --follow`, and the warning about files that were thrown away.
- A task of ten minutes that had listed a folder receiving uploads failed after 14 s, and named the folder, the uploader and `data`.
- Resuming, chains and merged parents worked from Python. The dashboard showed the night, its use by user and its waste by cause.
- A test holds `docs/reference/` to every key of a spec. It also has every variable that a task was seen to get, but for bash's own.

## What it mended

| finding | mend |
|---|---|
| Python's statuses had no `conflicts`, `last_conflict`, `duplicates` or `peak_memory_bytes`, and its attempts no cores or memory. | They have. The new test failed first. |
| The fault check did not judge the bound of 3N attempts, or the limit of 20 conflicts. | The promise `conflicts`. One more small job takes its turn after the others of its kind; no limit or seed changed. In a run of 3 minutes, six tasks that conflict lost at most 9 of the 12 allowed, and nine tasks that read a busy file each failed at exactly 20. Only records made by hand show that the rule can fail. |
| The README's comparison did not say that its blocks were small and its text compressed, and gave a bare night that was too slow. | It says so, and gives the night of real programs beside it. |
| Two pages for users were mostly logs of runs. | Those are in `journal/runs/`. |
| The README's limits lacked backups, the small jobs that must wait, and what a task can make its worker hold. `security.md` listed mended holes as open. | Both are up to date. |

## What falls short

- **A small job does not always start among long tasks.** With all 12 slots held, another user's job of 12 short tasks was published in 3.7 s. With `cores = 4` it was
  still queued after 7 s, and so it was with `memory = "200MiB"` when the long tasks had reserved nearly all memory. Such a job waits for a long task to end,
  and `job status` does not say why. Only preemption would mend that.
- **A task that sleeps is duplicated, with no fault.** A job of one task that slept for 3 s ran it twice. That is [by design](../packing.md#stragglers-by-size), for up to three tasks
  of a stage in which none has finished. A task that waits for another system should have `duplicates = false`.
- **Tasks' connections share no budget for the whole worker.** One semaphore would let a stalled task hold up all the others, so it needs a guaranteed share for each. We left it.
- **Never seen working:** memory bounded by a cgroup, the blame for a real kill by the kernel, `data` on a worker that is not root, and, in this review, `mount = true` under a task
  account, since only root could open `/dev/fuse`.
- **Not repeated at their first size:** 6,000 sleepers on 6,000 real slots (300 were, and 6,000 in a test of the scheduler alone), and the healed cut on separate machines (it was tried in network namespaces of one).

## The known bugs, and the tests that they left

Of 25 reproductions, 24 exited 0. Two speak a wire format that has since changed: `overwritten-bytes-readable` crashes, and `nested-spec-kills-scheduler` passes only because
the scheduler hangs up on it. Their tests stand in, and [another review](hostile-and-careless-users.md#the-reproductions-that-speak-the-wire-format) brought both up to date and ran them.
The tests below were matched by name, and were not run against the old program again. Each kind's entry in the journal says why it had been missed.

| reproduction | test |
|---|---|
| process-substitution-truncated | `a_task_ends_when_all_its_descendants_have`, `a_command_ends_when_all_its_descendants_have_but_for_daemons` |
| rm-others-tree | `a_tree_is_refused_wherever_posix_would_refuse_a_part_of_it` |
| replace-disk-loses-data | `every_disk_is_replaced_as_the_runbook_says` |
| drain-ignores-open-transactions | `a_drain_takes_the_blocks_of_open_transactions_along` |
| retry-commits-empty-stdin | `each_retry_gets_the_same_stdin_and_takes_no_more_of_it_than_it_reads` |
| job-answers-for-another | `wait_follows_the_job_that_it_first_found` |
| planted-link | `a_link_that_a_stranger_planted_in_a_shared_folder_is_not_followed`, `put_get_and_cp_keep_modes_and_times` |
| shipped-files-and-linked-input | `each_attempt_has_its_own_copy_of_the_shipped_files`, `links_are_followed_and_none_is_left_out_in_silence` |
| overwritten-bytes-readable | `a_read_ticket_shows_nothing_that_was_overwritten_or_cut_off` |
| deep-folder-kills-workers | `a_working_folder_is_removed_however_deep_or_closed_it_is` |
| nested-spec-kills-scheduler | `a_deeply_nested_spec_is_refused` |
| huge-jobs-kill-schedulers | `jobs_beyond_a_users_budget_of_tasks_wait_under_this_scheduler_and_the_next` |
| task-fills-workers-memory | `all_of_a_transactions_participants_share_one_budget_of_memory` |
| long-links-stall-coordinator | `long_links_are_refused_or_run_out_of_a_brief_steps_budget` |
| turns-stall-others | `a_reader_earns_no_turn_over_those_who_may_write` |
| job-benches-all-workers | `a_task_that_meets_trouble_wherever_it_runs_fails_and_benches_no_worker_for_others` |
| full-scratch-job-never-ends | `a_task_that_meets_trouble_wherever_it_runs_fails_and_benches_no_worker_for_others` |
| datanodes-follow-deposed-coordinator | `a_deposed_coordinator_answers_neither_idle_datanodes_nor_operators` |
| answer-makes-no-sense | `a_replay_skips_ahead_when_it_returns_to_a_coordinator_that_has_more_of_it` |
| black-hole-worker | `a_worker_that_fails_all_of_a_jobs_tasks_at_once_takes_no_retry_and_few_tasks` |
| hung-scratch-hangs-jobs | `a_worker_whose_disk_hangs_is_named_and_passed_over_until_it_recovers` |
| dev-stdin-under-task-accounts | `a_task_can_open_its_streams_by_name` |
| sparse-patched-file-stuck | `a_sparse_file_of_many_patches_is_compacted_until_it_can_be_copied` |
| conflicts-rerun-tasks | `tasks_that_all_conflict_take_at_most_three_attempts_each` |
| frozen-namenode-disk | `one_frozen_or_slow_disk_stalls_writes_for_under_a_second_and_rejoins_when_mended` |
