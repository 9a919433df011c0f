# The simulator

## The problem

The model in `verify/model/` checks the protocol, not our code, and knows nothing of disks that tear, checkpoints, pins, tickets or
blocks. Tests with real processes try a few faults a minute and do not repeat. So `verify/sim` runs the production namenode,
arbiter, datanode and client in one thread, on simulated time, disks and connections, from a seed.

    scripts/simulate 0 --seeds 10000       # any range, on every core
    scripts/simulate 4711 --log debug      # one seed's story
    scripts/mutants                        # shows that it can fail

A seed is 4 to 16 simulated seconds of work under about 13 faults, and then healing and checks. It takes about 35,000 steps and
45 to 70 ms of one core, on a machine that was busy with other work. `cargo test` runs seeds 0 to 299.

## Choices

These were reasoned; the alternatives were not built.

**Checking serializability without a search.** Finding a serial order for a history is NP-hard, and reading the order off the log
would trust the code under test. Instead every transaction that writes also appends its number to one file. Appends conflict with
nothing and land in commit order, so that file says which transactions committed, how often and in what order, through the
ordinary API. We replay that order on a plain model, and every answer that any client got must fit a state that real time allows.
The price: every commit stores a block, so none is tested while fewer than two datanodes answer.

**A crash inside blocking work.** Unwinding from the disk would run destructors that a crash does not. So the disk sets a copy of
itself aside at the chosen write, the process is marked dead, and the work runs on unseen. No production code knows of it.

**What clients see is not enough.** A lost batch shows only if it held a client's commit, and a copy deleted too soon only if the
others are then lost too. So the simulator also checks S1, S2, S4 and every vote from the messages on the wire, counts copies on
the disks at each acknowledgment, and judges each deletion as it happens. The one safety bug below was found that way.

**Aiming.** With cuts and crashes alone, 300 seeds had 2,350 proposals and only 6 that lost to a later epoch. So faults can wait for
a step of a protocol, single out one kind of message, or make one step of one view change fail however often it is repeated.

**Seeds do not keep bugs.** Any change to the code gives every seed a new story. So each bug has a script, in
`verify/sim/src/scripts.rs`, which was seen to fail before the fix; the label's is among the datanode's tests.

## What it found

| Bug | First seen | Cause | Fix |
|---|---|---|---|
| **A member could drop batches that it had voted for** | 1 of 3,000 seeds, as a breach of S2 | A namenode whose log has rotted keeps its store, under a mark that no log holds. After a restart a sound member does not yet know that its last batches were decided, so the damaged one looked ahead of it. It imported that store, could not join its own tail onto the mark, and cut the tail. The seeds and the script show the wrong mark taking over; that an acknowledged commit in the tail would be lost is reasoned. | `Standing::may_catch_up_to` |
| A caller waited for ever | 4 of 3,300 | Its request failed just as the transaction was ended from elsewhere, as when a client wakes past its lease. It was put back in a queue that only the first end emptied. | Every end empties it |
| A reader was told `corrupt` of a block that was intact | 1 of 3,300 | One holder was down and written off, and the other came back empty. The row no longer said where the good copy was. | For a block down to one listed copy, readers also try written-off datanodes, and get `unavailable` |
| A corrupt copy was never replaced | 16 of 30,000, with the next row | It was kept as the block's last hope, which only that coordinator's memory knew. Datanodes reported rot once, so the next coordinator took the copy for good. | They tell each new coordinator |
| A datanode would not start | | Several flipped bits hit all three lines of its 78-byte label. | We first mended the lines bit by bit; 2 of 100,000 seeds flipped one bit twice. Now there are 64 lines. A label ruined whole still needs an operator. |
| A new datanode stopped if its disk was full | 1 seed in a run that we cut short to fix it | It could not write its label. The seed failed only because room came back in the same instant: the simulator lets a process stop on a full disk. | It waits for room |
| Every flush of the store slept 10 ms or more | A profile: seeds took 850 ms | A guard in the head of a `for` loop held the old view, and the flush waited for its readers to leave. | Taken out of the loop's head |

No check, limit or fault was weakened to make a seed pass.

## The long run

At 20a5d7a, after the last fix, **none of 100,000 new seeds failed** (`scripts/simulate 2000000 --seeds 100000`; 518 s on 12 threads
of a busy machine). That is 397 simulated hours, 1.46 million commits, 5.4 million deletions of a copy, 1.3 million faults, and the
loss of a namenode's storage 123,328 times and of a datanode's 16,279 times. The run of 100,000 before it, at 80684e6, had the
label's two failures.

At 799c8c8, after the work on speed and scale, none of 100,000 others failed either (`scripts/simulate 7000000 --seeds 100000`).
Shortly before, seed 5 had stopped repeating itself. Tokio's `watch` channel wakes several waiters in a random order. We blamed the
new turns, which had one, and the test then passed once, by luck. The one that seed 5 met was fsck's, with a repeated request
waiting twice. Both are gone, and [`host`](../crates/base/host/src/lib.rs) states the rule.

At f6d2868 none of 100,000 more failed (`scripts/simulate 9000000 --seeds 100000`): 396 simulated hours and 1.45 million commits.
Nor did any at ef8a573, with side reads (`scripts/simulate 30000000 --seeds 100000`): 404 hours and 1.76 million commits.

## Planted mistakes

`verify/sim/mutants` had 54 patches at first: the model's 25 that are mistakes in code rather than overstated claims, and 29 of our own.
**The simulator caught 45.** Each is given with the seed that failed. All ran for up to 2,000 seeds at dfef281, and the twelve left
for up to 8,000 at 20a5d7a.

| | Caught | Missed |
|---|---|---|
| The model's | `install_twice` 132, `cover_any_incarnation` 33, `arbiter_alone` 18, `cold_all_but_one` 33, `one_member` 4, `vote_any_incarnation` 6, `vote_when_sealed` 7169, `decide_early` 0, `no_view_is_covered` 62, `ignore_pending` 205, `member_alone` 18, `read_unconfirmed` 33, `read_skip_self` 13, `lost_without_arbiters` 2186, `longest_log` 705, `install_any_promise` 1865, `active_early` 1717, `no_rule_a` 0, `no_rule_b` 9, `no_rule_c` 10 | `keep_last_pending`, `install_members_only`, `install_any_incarnation`, `promise_in_memory`, `read_any_arbiter` |
| Disks | `vote_before_fsync` 12, `trim_unflushed_log` 1, `receipt_before_fsync` 30, `rot_unchecked` 19 |  |
| Commits and outcomes | `commit_twice` 2, `abort_unrecorded` 32, `answer_before_decision` 0, `forgotten_means_aborted` 21, `query_unconfirmed` 31, `replay_without_reads` 25, `ranges_unvalidated` 17 | `commit_after_session_end` |
| Pins | `pins_not_inherited` 24, `pins_ignored` 6, `named_pins_lapse` 2, `released_pins_forgotten` 2 |  |
| Reclaim | `free_while_superseded` 1, `free_unknown_transaction` 1, `hear_late_reports` 49, `unlisted_copies_kept` 0, `waiting_forgotten` 0, `holes_not_punched` 0 | `adopt_doomed_copy`, `delete_any_nonce` |
| Repair | `trim_one_too_many` 1, `missing_copies_stay_listed` 12, `old_receipts_count` 775, `repair_stops_at_two` 2 | `last_copy_written_off` |

Of the model's five that are missed, most need a restart or a lost disk at one step of one particular view change; the model's own
random search missed `promise_in_memory` too. A real bug of that depth could be missed as well. `adopt_doomed_copy` and
`last_copy_written_off` may be harmless by now, since a doomed copy is not reported and a dropped one is adopted again (reasoned).
`read_skip_self` is not quite the model's: our coordinator steps down when it seals, so the patch removes that too.
`commit_after_session_end` was caught at an earlier commit (c67773d, seed 542), so it is within reach but rare.

**At f6d2868 it catches 44**, with up to 20,000 seeds each. `commit_after_session_end` is caught again (seed 1502). `vote_when_sealed`
and `lost_without_arbiters`, which had taken thousands of seeds, are now missed; we did not find out why. The `commit` crate's own tests catch both. The other eight are as above.

**At ef8a573 it catches 49 of 58**, again with up to 20,000 seeds each. The four new ones, about side reads, fail by seed 192, and `read_any_arbiter`
is caught for the first time (seed 4938). The other nine that f6d2868 missed are still missed.

Our wrong guess was that enough random faults would do. They missed `ignore_pending` and `active_early` in 2,000 seeds, so three
runs in ten now only reshuffle who can form a view. They even missed `read_unconfirmed`: every client also wrote, was kept waiting
by the deposed coordinator, and left it before it could answer wrongly. Each client machine now has an onlooker that only reads.

## Jobs

Exactly-once was rebuilt around the seal, and only the board had been tested under random orders, against models of everything else.
So `scripts/simulate 0 --seeds 10000 --jobs` adds 1 to 3 schedulers and 2 to 6 workers to the cluster. One run in 25 has 40 workers, since
relays need more than 32. Clients submit 2 to 6 jobs in place of their transactions. It is a mode of its own, so the other seeds draw what they drew before.
The nemesis is the same, aimed mostly at workers, schedulers, reports, orders and fetches. `cargo test` runs 60 of these seeds.

| | |
|---|---|
| Real | The whole scheduler: lease, takeover, admission, planning, board, sealing, falling back, publication. `JobClient`. The worker's enrolment, heartbeats, orders, reports, slots, commit and recomputation. Sorting, shelves, saving, detours, relays, and a reduce's requests and merge. |
| Scripted | A task's processes, behind [one closure](../crates/jobs/worker/src/attempt/scripted.rs). It calls its transaction directly and says whether it did, where a real worker learns that from the shared socket. |
| Never run | Wardens, pipes, working folders, accounts, mounts, `data`, `outputs`, shipped files, `combine`, `timeout`, `memory`, `after`, `keep_going`, `replace`, and every format but `each-line`. Runs in files, a run too large to shelve, and a partition larger than memory. Runs are a few lines, so pieces come enclosed in their cuts and are not read from a holder afterwards. Maps that print nothing. A second user. |

A map prints the same each time, or something that depends on its attempt's number, or something new. Any execution of a task may record
itself in a file through its transaction, fail, or take up to 32 s. A reduce prints its own number and all that it was fed. So the output and that
file say which execution of each task counted, and the check needs nothing of the scheduler's. One execution of each task must explain both its
output and its effect. An output never changes or goes once anybody has seen it. A command fails by chance at most `max_attempts - 1` times, so a
job fails if one fault is counted against it. Every job must end within 300 s of the last fault.

Our first check held that a name makes one job. That was wrong: a name that failed or was cancelled makes a new one, as documented. It holds of all other jobs.

It found no wrong answer, and these:

| Bug | First seen | Cause | Fix |
|---|---|---|---|
| **A job waited for ever** | 22 of about 5,400 seeds; the 8 that we examined had this cause | A worker's report came again after later ones, and reopened an attempt that had ended. Only a repeat of the very last report was expected. The simulated network repeats frames; we have not seen TCP do it. | Reports are numbered |
| Namenodes that were full for a second failed a job | 1 of 6,000 | The refused commit counted as the task's own failure, and those are retried at once. | It counts as an interruption |
| They also failed a job that had finished | by reading, then 1 of 6,000 | Publication gave up, and all the work was thrown away. | It waits for room |
| A client said `no_space` though there was room | 1 of 6,000 | One datanode was full and another was silent, and only the last refusal was considered. | Only if all have answered |

**One kind is not mended.** If fewer than two datanodes have room, however briefly, a task that writes has failed by its own fault. The other rule would
let a job that is too large for the cluster keep it full for over an hour. The check does not excuse this, so such seeds fail.

Seven mistakes are planted for it, as `verify/sim/mutants/job_*`. Six fail with a wrong answer: `change_before_saving` at seed 30, `recomputed_without_changes` 32,
`reduces_not_revoked` 38, `seal_ignores_records` 165, `relay_wrong_partition` 258 and `commit_after_seal` 478. So the test suite's 60 seeds would miss three of them.
`fall_back_over_saved_run` is missed by 5,000 seeds. It seemed caught twice, but both seeds had met real bugs of the table above.

After those fixes 1 of 12,000 new seeds failed (`scripts/simulate 10000 --seeds 12000 --jobs`, just before 5451169), and it was of the kind that is not mended.
That is 79 simulated hours, 42,797 published jobs, 617,959 executions, 21,743 duplicates and 11,651 recomputed maps.

At that commit 3 of 100 seeds did not repeat themselves, though the 6 that the test suite compares did. The scheduler had two `watch` channels with several
waiters: the end of its term, and a job's end. Neither now wakes two calls of one task. Two runs of 400 seeds then took the same 46,575,950 steps.

## What it does not check

- Races between threads: a task, or a piece of blocking work, runs until it waits.
- TLS, redb, tasks' processes, the mounts, joined transactions, links, permissions, changes of the roster, and forgetting a datanode.
- A failed fsync, and blocks of more than one part (over 1 MiB).
- That a conflict was necessary.
- `corrupt` is a failure only until a run has lost two datanodes' storage, because nobody repairs an open transaction's own blocks.
  The final reads must succeed regardless.
