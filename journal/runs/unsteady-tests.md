# Tests that failed now and then

CI failed on `9438098a`, which had passed from a fresh clone. One test of the whole program had failed, but `scripts/test` printed only the end of cargo's log, which holds the
documentation's tests. So we do not know which. It now ends with the failures and their names.

The 852 tests passed twice more, 32 at a time. Then we ran them four times, 96 at a time, beside builds, at loads of 150 to over 400. Five tests failed, and a sixth later.

| test | failures | cause | change |
|---|---|---|---|
| `an_endless_log_keeps_its_start_and_end…` | 3 of 4, so probably CI's | A bug. Until a job was retired, its whole logs were reached through a scheduler's link, which leads an administrator to nothing of a submitter's. | The client uses the folder's own path. A new test holds the job at that point. |
| `a_namenode_refuses_the_store_of_one_filesystem…` | 1 | Reasoned: the test took a name in the store's file for a finished flush. The store was still empty, and so was rightly accepted. | The wait opens a copy of the store. |
| `workers_that_are_stopped_for_good…` | 1 | Reasoned: it looked for `/proc/PID`, and ids were being used again within seconds. The same assertion also checks that nothing committed, and we cannot tell which half failed. | It also compares when the process began. |
| `a_map_that_commits_while_its_job_is_being_sealed…` | 1, then 0 of 150 | Reasoned: the standby took over while the two schedulers were being paused, and sealed the job. The answer was consistent, but of the other attempt. | The standby is killed first. The assertion is the same. |
| `a_namenode_keeps_commits_that_a_view_of_older_backups_lacks` | 1 of 9, later | By its logs, it killed a member 50 ms after the first view, before that could survive a loss. | It waits for three members and an arbiter. |
| `a_log_that_both_mounts_keep_appending_to…` | 1, then 0 of 20, then 1 of 15 | A read ended at a page's end, within an append. See below. | The mount hides that size. |

For the last we guessed at a read that ends at a page's end, within an append. On ext4 that happened in 15 to 23% of such reads. On the mount 25,000 reads, in three kinds of
race, showed neither that nor zeros. Then 14 copies of the test, held to six cores, failed once with the bytes printed: 12,288 right ones, which is three pages, ending in `lin`.

The door grows a file by two writes, of which the first fills the last page. A reader can come between them. One that kept its descriptor did in 33 of 401,400 reads beside appends of 999 bytes. Each ended at a page's end, and none had a wrong byte.
We first called that harmless, since ext4 does the same, and loosened the test. The reading below refused that. The test is as it was, and the mount is [mended, but for one case](../bugs/seek-stops-within-large-append.md).

Reading the code also showed that a folder lost its policy for coding if a rival's `mkdir -p` had made its parent first. Its files then stayed in copies. That is mended, with a test.

Packed rows unsettled `outcomes_cannot_fill_the_disks_so_far_that_another_cannot_remove`. Five million outcomes can now fit in its disks of 128 MiB, so that nothing had to stop its flood: it failed in 4 of 6 runs.
Its disks now have 48 MiB, which fill in about a quarter of its rounds. The floods, their bounds and the assertions are the same.

`others_commits_pass_a_users_queue_of_long_ones` failed in about one run of three at loads over 50. A request that has waited 2 s for its turn is told to come back, and the test's bare callers took that for a failure.
Both users now ask again, as clients do. The bound on how many of the flood's commits may go first is the same.

## With 0.7.0

CI failed on `0efe7ad2` for [a test's own mistake](../bugs/upgrade-test-takes-the-schedulers-transaction.md). We then ran the Rust tests 24 at a time, at loads of up to 300.

| test | failures | cause | change |
|---|---|---|---|
| `it_ends_when_unmounted_and_commits_open_files_when_stopped` | 1 | Reasoned: it searched the namespace of every process that names its folder, and other namespaces keep copies of mounts. Ours had no such mount a minute later, and nothing was left that could have removed one. We did not find which process it was. | It reads our own table, in which the mount was made. |
| The script `export-killed-before-a-reboot…` | 1 of 4, then 0 of 24 | Reasoned: it killed the export at the first sight of any draft, which can be the token before its rename. | It waits for the token itself. |
| The short fault run of datanodes' deaths: "the census of the workers saw no task" | 1 | The census was a thread of the rig, and needed the interpreter's lock for each process that it looked at. In the run before, its rounds grew from 0.5 s to 3.7 s, and it then saw nothing for half a minute. A task counts only if two rounds see it. | A process of its own counts, by the same rule. It made 68 to 104 sightings in each of four runs, where the thread had made 27 and 0, and `limits` held. |

## An independent reading of five changes

Nothing was run for these verdicts.

| change | was the test wrong? | is it as strict? |
|---|---|---|
| The read that ends within an append | **No.** The second guarantee and B5 say that no reader sees part of a transaction, and the mount's design had a reader meet the end only between commits. That ext4 does likewise withdraws neither. [An earlier review](../reviews/mount.md#finds) had seen it too. | **No**: it allows the very answer that failed. The allowance is narrow, and every byte is still checked. The fault is back among the known issues, and needs a test that is expected to fail. |
| The simulator's restart without retired namenodes | It was too weak, and missed a planted bug. | Stricter. It only adds a step after every old check. |
| Either wording of an unknown outcome | Yes. A request that is in flight at the kill gives "ask again", also with exit 3. | Yes, for the promise: the old bug exits 1. But " again" would match almost any advice. |
| `until_admitted` | In part. Turning a request away after 2 s is by design, so the test rested on the machine's speed. | **Not shown.** That refusal was also its only bound on the other user's wait, and refused commits counted towards the 900. Admission lets in as few as 256 at once, so without the mend her two requests might pass after about 770. It has not been run without the mend since. |
| `Facts` is left out of the schema | Yes. The type had moved to another file. | Yes, and `tree.rs` is covered again. `Facts` is encoded only into a spool's unnamed temporary file, which the same process reads back. |

We then ran the test of `until_admitted` three times each way. With the mend, one more of the flood's commits passed before hers. Without it the test failed each time, after two minutes; we did not keep which assertion that was.

## A test that needed a thread to run first

CI refused a landing for `writes_wait_while_one_machine_is_in_maintenance_and_another_is_down`. Its rig polled each request once and dropped it, up to 5,000 times. A maintenance is checked on another thread,
so it was granted only if the kernel ran that thread as it woke. Under `chrt --batch 0` on one core, where a thread that wakes displaces nobody, the test failed at once. The rig now awaits each answer, and the test passes there.
