# Are the fault tests that changed since `4ea1618` as strict?

This is an independent reading of every change to an existing test under `crates/*/tests`, `verify/sim`, the scheduler's tests, `verify/faults/`
and `scripts/`, from `4ea1618` to `068220f`. The names of all tests in the repository were also compared, to find those that had gone. Unless a
row says otherwise, the verdict comes from reading, and nothing was run to confirm it. Tests inside other source files were not read, except those that had gone.

We saw no limit that was loosened to make a failing test pass. Three changes were looser than they needed to be, and have been mended.

## Looser, or with a gap

| change | verdict |
|---|---|
| The simulator's operator counted each disk that he replaced as a loss. | **Looser; mended.** After two losses a reader may be told that his open transaction's block is corrupt. So in a spell of maintenance the simulator excused the very loss that `wait-safe` promises to prevent. Replaced disks no longer count for that, and all 450 seeds still pass. |
| The script of a namenode with a hung disk went from 24 seeds to 16 when it moved to `scripts/sick.rs`. | **Looser; mended.** It passes with 24, and has them again. |
| Four kinds of sick machine were added to the faults in `verify/faults/`. | **A change of seed in effect; mended.** They reshuffled the deck, so the short run in `scripts/test` would have dealt other faults. Short runs now leave them out unless `--only` names them. Long runs have them, so their old seeds deal anew. |
| The simulator adds a spell of maintenance to about a third of its runs, before they are judged. | As strict in `cargo test`, whose seeds went from 300 to 450. A later restart could hide a node that was stuck after the first healing, so anyone who gives `scripts/simulate` a number of seeds needs half as many again for the same cover. |
| The simulator starts namenodes with no separate listener for liveness, and runs those tasks and the datanodes' heartbeats on the ordinary host. | As strict as before, but the new separation itself is not simulated. `verify/faults/` runs it. |
| The namespace's random test spends 2% of its moves on an early check, which first decides all batches in flight. | Slightly different work for the same seeds: 2 of 36 steps in a hundred moves are gone, and the queue of batches drains a little more often. No assertion was dropped. It never compacts with `Holes::Fill`, which has only two scripted tests. |
| `has_mounts` looks only at processes that name the test's folder or work in it. | Narrower, for a good reason: other tests' namespaces hold copies of a mount. A process of ours that had cleared its environment and left the folder would now be missed. The test still asserts that it sees the mounts while the tasks run. |
| The keeper's `ask_until` asks again after `Busy`, where it used to panic. | Slightly looser, but it is what the command does, and the number of rounds is bounded as before. |

## Changed with the design, and as strict

| change | verdict |
|---|---|
| `no_process_outlives_its_attempt`: a daemon that holds stdout now fails the job. | The old assertion required the bug. The daemon must still be dead. A job that succeeds with a daemon is in `processes.rs`. |
| `a_courier_that_is_killed`: the shell's stderr is closed before the kill. | The courier keeps the stderr that it was started with, and the assertion is the same. |
| Job tests run under task accounts as root, but for three that must reach their worker. | Stricter. Those three would otherwise have done no harm, and passed for nothing. |
| `rights.rs` no longer requires that a second user's job of the same name is refused. | Names now belong to their user. It gained four refusals, and `names.rs` has the new rule. |
| `crashes.rs` gains the steps `sealing` and `sealed`. | Stricter. |
| `lost_runs`: a scheduler that has not heard of a win never says that its run is saved. | Stricter. The positive case moved to after the seal, and two refusals were added. |
| `lost_runs`: a run from before falling back is never fetched. | Replaced by a test that the routes name the right attempt's fingerprint. That a worker then refuses another run follows from its shelves being keyed by fingerprint, and has no unit test. The jobs in `verify/faults/` whose maps print something new each time check the two together. |
| `lost_runs`: after falling back, one map still counts as done. | The design now keeps runs that are still there. The point of the test, that the earlier reduce is not believed, is asserted as before. |
| `lost_runs`: the orders of a huge job, and 50 ms before runs are saved. | The same bound on a frame, for the message that is now the large one. |
| Two tests of `Routes` are gone, and `locate_all` left the fuzzer. | They went with that code. The fuzzer now also invents samples of keys. |
| `long_tasks_are_not_all_duplicated` expects 3 duplicates, not 4. | Stricter. |
| `answers_that_nobody_reads_do_not_pile_up`: the administrator writes the large note. | Users' notes are now too small for it. The attacker is the same, may still read the note, and asks for as much. |
| `forged_receipts_are_passed_over` lost its case of another block's receipt. | That check moved to the namenode. `only_two_true_receipts_for_the_very_block_commit_it` sends such receipts, and is unchanged. |
| A datanode tells a new coordinator of its waiting copies again, and the keeper's test waits until restarted datanodes are checked. | Both follow the new protocol. A count of zero before that check was the bug. |
| `a_member_that_is_only_slow_is_not_sent_everything_again` sets `stall` to 5 s, and `a_namenode_that_takes_over_is_not_braked` turns it off. | With the new default, the member would be evicted before the test could count what it is sent. The assertions are the same, and eviction has new tests. |
| The simulator draws `stall` and `read_permits_max`. | Stricter: both include awkward values. Each old seed now tells a different story. |
| `cuts.rs` skips frames that withdraw a call. | Those frames are new, and need no answer. |
| `permissions.rs`: the administrator makes the link in `/`. | Another user's link there is no longer followed. The expected answers are the same. |
| The mount's test with real tools has new data, and a spec of its own. | The same comparison with a local disk. |
| The planted bugs were refreshed. | Those read still plant the same mistakes. |
| Tests of `data` are skipped without `fusermount3`. | They say so, and `scripts/test` installs it. |
| The scheduler's random test counts lent slots toward twice a worker's cores. | The same bound, on all that runs. |

All other changes are new tests, new fields and renames.

## A second reading, of the changes above and of those that came later

The changes to `verify/faults/` were made by the author of the tables above. So another independent reader, who wrote none of the code, read them, read
the doubtful rows again, and read every change to an existing test from `068220f` on. [blind-spots.md](../blind-spots.md#what-changed-in-the-old-workload) lists what changed in the workload.

### Looser, or with a gap

| change | verdict |
|---|---|
| `forged_receipts_are_passed_over` lost its case of another block's receipt. | **Looser; mended.** The verdict above was too kind. The old case was another block of the *same* transaction, and the test that was said to stand in sends another transaction's. When we made the keeper compare only the transactions, all of its old tests passed. `true_receipts_for_another_block_do_not_count` fails on that. |
| Replaced disks no longer excuse a reader's `corrupt`. | As strict as at first, but the same count **also excused deleting a copy of an open transaction; mended**, and the 450 seeds pass. A replaced disk still lets the keeper count on one copy that is gone, since it cannot yet know. |
| The rule on cores was rewritten in `1c0b621`. | **Looser than its first form**, which allowed one task for each user beyond the slots, and had not failed. The new bounds are those that the scheduler documents and enforces, and the old rule would refuse a user's second spare slot, which the documents allow. One gap is left: `/proc` does not tell a retry from a duplicate, so retries are only counted, and their cores are not. The scheduler's random test has that bound. |
| Two workers of the four have no accounts, and only they run the stages that mount. | Half of the workers run tasks as they did. A stage that mounts has two workers where it had four. **No task both mounts and has an account**, here or in `cargo test`, on a machine where only root may open `/dev/fuse`. The run does not list that among what it left out. |
| `has_mounts` looks only at some processes. | Narrower, as said above. Every process that a test starts has the folder in its environment or arguments, or works in it, and the test's own mounts are always looked at. We left it. |

### As strict

| change | verdict |
|---|---|
| After `reclaim` failed on seed 5003, the workload replaces each ended pipeline with `--again`. | The test was wrong: it measures the disks once every file is removed, and a file was left on purpose. The limit and the time are the same, all the old workload is reclaimed as before, and the change adds a check of `--again`. So nothing under faults waits for such a file to expire. `ended_jobs_are_forgotten_in_time…` shows that it goes. Seed 5003 itself was not run again until [the last check](../fault-check.md#the-last-check). |
| The clients, mounts and jobs are an ordinary user's. | Stricter. The same requests are judged by the same rules, and a wrong refusal now shows too. |
| The side effects of a *fickle* job are compared only where its mark says that it writes. | Only the new jobs are fickle. The old ones are judged as before. |
| A record may have interludes in place of episodes. | As strict. One with neither still fails. |
| Sick machines are left out of short runs. | It restores the deck that seed 1 had at `4ea1618`. They were not left out because of a failure. |
| The script of a hung disk has 24 seeds again. | Restored. |
| `Settings.stall` is 5 s in one of the commit protocol's races. | As strict. That was the bound on a slow member when the test was written, and its assertions are the same. |
| `Settings.stall` is off in `a_namenode_that_takes_over_is_not_braked_by_its_store`. | As strict. The test already turned off every other timeout, so that only the brake can delay it. |
| The simulator draws `stall` from 3, 8 and 30 ticks. | Stricter at the short end. At 30 ticks it is 0.9 to 2.7 s, so members that are slow and stay are still simulated. |
| The simulator's faults for runs with jobs. | Runs without jobs draw just what they did. |
| `verify/crowd --night` always does what `--touch` did. | Stricter. The easier form is gone, and the limits are the same. |
| `tickets_expire_by_the_time…` first waits for the datanode's report. | The assertions are the same. It waits for the orders whose time the test goes on to rely on. |
| The fair queue's test expects runs of 16. | It follows the new design, and still fixes the exact order. It is not a fault test. |
| `Request::Report` gained a field. | The forged and the random reports all carry the number 0. The scheduler drops only lower numbers than the last, so it still acts on each of them. |
| The promise `conflicts`, and its job that loses to an outsider. | Stricter. The other odd jobs now share their turn with one more, and came up 18 times each in 6 minutes. |
| The simulator's check of jobs lets one name make several jobs. | It is new, and allows that only where the job was planned to fail or be cancelled. Each of those is judged, and at most one may be published. |
| The test of lent slots is gone. | It went with that feature. The random test's bound on cores is the same. |

## The last changes

A further independent reading, of the code alone, covered `a45ea09`, `0755280`, `7c92860`, `c15ee5a`, `b8706bc`, and everything from `36be254` to `9a005d0`.
It found no test weakened. It noted these gaps:

- `b8706bc` and `1d91d16` fix bugs that existing tests found only sometimes, and add no test that finds them every time.
- `7c92860` changes the order in which the scheduler wakes, so a simulated run of jobs may differ from that of the same seed before it. The 12,000 seeds with jobs ran before it.
- A run of `verify/faults/` with interludes alone passes without the check of stalls, which covers only episodes.

## From `e9bd3a6` to `7774dd3`

This independent reading covered every change to an existing test, to the simulator and to the fault check. No limit was loosened. One new scene had a gap, which is mended.

| change | verdict |
|---|---|
| The tests of small namenode disks give their client a `room_timeout` of 0. | As strict. That is how every client behaved when they were written, and their assertions are the same. So they do not test the wait itself, which the simulator's scripts and the fault check do. We also ran them once with the default wait, and they passed. |
| `with_room_on_one_datanode_only_nothing_is_committed` waits 1 s for room. | As strict. It still requires `no_space`, and that nothing reached the coordinator, now after several tries. |
| `health.py` judges the probe's return after each interlude. | Stricter. Episodes are judged by the same arithmetic and limits. It closes the last gap in the list above, except that a stall *during* an interlude is still not judged. |
| The simulator draws a size of cache, and some clients keep rereading one file. | The checks and the numbers of seeds are the same, and no work was taken away. Every seed has a new story, as after any change to the code. Two scripts then hung, and the client was mended, not they. Only eight of the planted bugs were looked for again, so the count of those that it finds is old. |
| The two scripts of full namenodes moved to `full_disks.rs`. | The same, word for word, with five new ones. One of those returns at once for a seed with more than three namenodes. |
| `crowd` | Only its path changed. The small crowds that had failed were run with their old seed and limits. |
| Three scenes of a sick worker end each long run. | Stricter, and a seed's faults keep their order. The cluster must be whole before the first, so they give it no more time for that. **A gap, mended:** an exception in the thread that judges their jobs was not recorded, so a scene could pass with no job judged. Those jobs allow 1,000 attempts, so they would not notice a task that was blamed for its worker, and nothing checks that healthy workers are not named. |
| `bench night --sick worker` stops the worker's tasks too. | Stricter. |
| The datanode's tests write every second part past the cache. | Stricter: both ways now meet the same assertions. |
| The test of resuming expects "up to date" before an unrelated name is removed, and a warning after. | Stricter. It still requires that nothing ran. |
| The test of timeouts also sets a scheduler's. | Stricter. |
| The test of bypassing the shell is gone. | It went with that feature. |

## From `7774dd3` to `33d6a54`

This independent reading covered every change to an existing test, to the simulator, to the fault check and to `verify/crowd`. Most were renames, so we compared
the files token by token, and read what was left. We also compared the names of all tests and planted bugs: seven tests were renamed, and nothing has gone.
Tests inside other source files were compared only by name, and the planted bugs only checked to apply. Two tests had been weakened, and one had a gap.

| change | verdict |
|---|---|
| `a_descriptor_that_has_mapped_a_padded_page_cannot_write_past_it` let that write succeed, and wanted `ETXTBSY` only when another thread had opened the file. | **Weakened, with the rule that it guards; both restored**, the test word for word. [The looser rule gave wrong bytes](../posix.md#the-looser-rule-sent-zeros). |
| `what_a_users_tasks_print_cannot_use_up_the_reserve` did not change, but the store now compresses. | **Weakened by that; mended.** Its tasks printed one byte over and over, and LZ4 makes 128 bytes of such a note's 24 KiB. So its 70 MiB no longer threatened a reserve of 32. They now print random bytes, which take 10 KiB a note, in 7,200 attempts where there were 3,000. We did not plant the old bug again. |
| The fuzzed reports of a datanode have their `era` fixed at 0. | As strict: the field is new, and nearly any other value is refused at the door, as `filesystem` already was. **A gap, mended:** so no report of another era or filesystem was ever sent. Each round now sends a wholly invented one too. |
| The notes that fill the namenodes' disks are random. | As strict, and needed: constant ones never filled a store that compresses. The limits are the same. |
| The fault check starts its cluster before it makes its load. | As strict. Users are now registered with a running cluster. The load itself always began after the cluster was whole, and still does. A failure to start still fails the run. |
| Type comments and annotations in `verify/faults/`, for mypy. | No change in what runs. |
| The fault check builds with the profile `quick`. | It differs from a release only in optimising across crates. |
| The pipelines benchmark makes a merged sample's index with `samtools index`, after a night failed its check on one. | A change of workload after a failure, but the test was wrong: the same merge gave other indexes on local files, without pactfs. Every index is still published and compared, and the task does more work. The failed night's file was not kept, so that this was its cause is likely and not shown. |
| `nobody_acts_for_a_user_whose_name_would_overfill_a_batch` asks as a scheduler, not a worker. | As strict. A worker may no longer name a user at all, and `each_role_has_only_its_own_operations` now demands that. |
| The namespace's random test has FIFOs, extended attributes, holes and changes of owner. | Stricter. Old moves come up about a tenth less often, and every seed has a new story. |
| `lost_answers.rs` takes its rule of loss as an argument. | The old test loses the same answers, and asserts the same. |
| The simulator | Only names, new fields and moved code. Its nodes have no revocations and one format, so it tests neither. |
| `verify/crowd` | Only its path changed. |

The reader made three changes of their own, which [the next reading](#from-33d6a54-to-86ddac4) checked: the second and third rows above, and
`a_block_is_said_to_be_queued_for_just_as_long_as_it_awaits_the_disk`, which now demands at once what it used to wait for.

That last goes with a mend. `tickets_expire_by_the_time…` failed now and then under load, and the system was at fault: a datanode's lane answered a put, and only
later stopped counting it as queued, so `AskAfter` could say that a stored block still awaited the disk. No client asks after it has its receipt, so none was harmed.
A put is now counted for just as long as its caller waits. The test of tickets is unchanged. On a busy machine it failed 71 runs of 200 before, and none of 200 after.

## From `33d6a54` to `86ddac4`

Another independent reader, who wrote none of these changes, read every change to an existing test or check. No test was run. **One check is weaker: fsx.**

| change | verdict |
|---|---|
| On the everyday mount and that for all users, fsx runs three mixes in place of its whole mix. | **Weakened, openly; not mended.** The whole mix fails there, and the test is not wrong: the mount refuses a write that POSIX allows. So an easier form became the default. Every operation is still run, but no mix has mappings, `write` and a changing size together, nor mappings with `posix_fallocate`. That is where this mount's bugs have been, and it leaves out more than the refused write, such as a `write` within a mapped file that was just truncated. Refusing is better than sending zeros, and the guide says that fsx fails. An fsx that skipped a write refused with `ETXTBSY`, and went on, would lose much less. A transaction's mount has the same mix as before. |
| `a_descriptor_that_has_mapped_a_padded_page_cannot_write_past_it` is restored. | As strict. It is word for word as at `90bbd2f`, and so is the code of `admit_write`. The file differs only by an import and one new test. |
| `what_a_users_tasks_print_cannot_use_up_the_reserve` prints random bytes, in 7,200 attempts on 8 slots. | As strict as before the store compressed, and stricter than since. The disks, the 4 MiB that must be left and the 100 s are the same. We checked the arithmetic: 8 KiB of random bytes, made valid UTF-8, take about 10 KiB under LZ4. Nobody has yet seen this form fail on the old bug. |
| The fuzzer sends a wholly invented report in each round. | Stricter. The old report is still sent in each of as many rounds, and over 100 must still be heard. The later draws differ, since the new report uses some. The new one's answer is not judged, only that the coordinator is unharmed. |
| `a_block_is_said_to_be_queued…` demands at once what it waited for. | Stricter. The case of a put whose caller has gone, which is now no longer counted, has no test. |
| `lost_answers.rs`, against `90bbd2f`. | As strict. It counts only answers that name the file, loses the first and every other one, and has both assertions. The file is still made before the mount. |
| Planted bug 6 was refreshed. | It plants the same mistake. |
| `files.rs`, `resuming.rs` and `transfer.rs` | Stricter. The first two gain assertions. The third exports into a folder whose parent is missing, and compares the same. |

## Killing a node in the replica's tests

`a_cold_start_keeps_every_commit_although_the_first_in_line_is_empty` failed once at 4aebccc, on a busy machine: the restarted nn2 found its folder locked. Those tests run their nodes in one process.
`kill` forgot a node's leadership and then stopped it, so a node that was elected in between left a handle in the harness, which kept its disk. With a pause of 1.5 s between those two steps the test failed in the
same way. `kill` now stops the node first, and the test passes with that pause before it. No assertion, limit or workload changed. An independent reading agreed that the harness was at fault, and found all seven tests that use `kill` as strict.
- A run of `faults/` with interludes alone passes without the check of stalls, which covers only episodes.

## Changes since `e9bd3a6`

An independent reader, who wrote none of them, compared these with `e9bd3a6` at `4b73d99`. **Each is as strict as before.**

| change | verdict |
|---|---|
| `verify/faults/rig/nemesis.py` takes `harsh`. | As strict. Without the flag the added lists are empty, so the faults, the interludes, both generators and the 60 s between interludes are what they were. With it, a seed deals another deck, and interludes come after 15 s, which leaves less time for ordinary faults. So a harsh run adds to a plain one, and cannot stand in for it. |
| `verify/faults/rig/interludes.py` makes two helpers public, and one yields its path. | As strict. No wait, draw or judgement changed. |
| `verify/faults/load/driver.py` starts more workloads under `--harsh`, and makes `administrator` public. | As strict. The new workloads start after all the old ones, and making `Harsh` draws nothing and sends nothing. The checker's three new excuses for a stop are set only in `rig/harsh.py`. |
| The namespace's `bad_input.rs` gives blocks a default checksum in place of 0, and has a new test. | As strict. Sizes and assertions are the same. The wider checksum makes rows larger, but the two commits that must be taken back still pass `run`, and can get `NoSpace` only from the bound that they test. |
| The namenode's `service.rs` sets `waits_for_room: false` in three requests, and has a new test. | As strict. False is the old behaviour, and no assertion changed. |
| The simulator's mutant `abort_unrecorded` follows the code. | The same mistake. The old `abort` served both clients' aborts and refusals; it is now two functions, and the patch spoils both. We planted it in `178872c`, and seed 1 found it: "was open again after its end". |
| Later: the rig of the mount's `late_answers.rs` holds an answer, and runs the rival's turn as a task of its own (`aab6213`). | As strict. No assertion changed. The plan's lock still keeps every answer back until the turn is over. A panic in the rival no longer ends the connection's own task, but the plan then stays undone, and each test looks for its effect. |
| Later: the second recorder asks for the outcome of the id that follows the last "retrying" in a message. | As strict, by another reader. With no retry it reads the whole message, as before. An earlier try has been aborted, so its id says nothing of the command's end. |
| Later: the new probe of S7 lets up to nine altered passes be honoured, after its first form had failed. | Sound, by another reader. Each must still be its maker's, and the promise does not say that every byte of a pass matters. It does not check when an altered pass ends. |

## The second recorder's links and disks

An independent reader, who wrote none of it, judged `8266962`, and tried the model on chains, loops and links that lead nowhere. No recorder was run for it.

| change | verdict |
|---|---|
| The model follows symbolic links in `ln`, `truncate`, `chmod` and `set-copies`, and refuses `ln` of one on a mount. | The old model was wrong, and this one is as strict. Each step still has exactly one right outcome, and one that must fail and succeeds is a breach. `EPERM` is excused only for the refusal that docs/guides/mount.md names. A loop's `ELOOP` is not excused, which could only raise a false alarm. |
| The datanodes' disks grow between scenes to three times their mean use. | The old test was wrong: it demanded that a drain end with no room, where the runbook says that it waits. This one is as strict. Nothing changes until the disks hold 300 MiB on average, no draw or time limit changed, and the scenes of full disks still fill them. A leak cannot hide, since the last check allows each disk 4 MiB. But long runs no longer meet disks that are over a third full by chance. |
| The slack in the check of `rebalance` shrinks as the disks grow. | As strict. It is 4.5 MiB as before, above the one percent that was asked for. |

## The patcher's lines, and runs that rot

An independent reader, who wrote neither, judged these.

| change | verdict |
|---|---|
| The patcher prints each line in one write (`086a1b8`). | The old rig was wrong, and this one is as strict. The bytes are the same, and no draw, limit or check changed. A line that a kill still cut short could only raise a false alarm. Its test was run, but no recorder. |
| `runs_that_rot_on_a_workers_disk_are_recomputed` checked nothing on a disk too full for a worker to keep runs (`eca285c`). | Weaker, since it could pass unchecked, though there it had only hung. So this reader gave the worker's runs a tmpfs of their own, and the test passed on a disk that was 94% full. Its job and assertions are unchanged. It now skips only where such a disk meets a user who may not mount. Nobody else has checked that change. |
