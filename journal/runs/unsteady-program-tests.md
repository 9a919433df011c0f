# Reading the program's tests for rare failures

We read every test in `crates/app/cli/tests/program`, and ran many of them on too few cores or with slow syncs. [Earlier failures](unsteady-tests.md) have their own page.

| test | cause | seen | change |
|---|---|---|---|
| `programs_of_two_mounts_that_open_a_file…` | Once a commit takes 0.3 s, one mount's programs overlap for over 30 s, and the other's `open` gets `EBUSY`, by design. Nothing jammed: no two opens were 2 s apart. | 2 of 4 at a load of 240, and with slow syncs | It opens again, but only if the other mount has written within 10 s. The 600 writes and their verdict are the same. |
| `repeats_of_commits_that_lack_receipts…` | A commit that has waited 2 s behind its user's others is put off, and the bare caller took that for a wrong answer. | 2 of 2 on one core | It sends the request again, as clients do. The last answer and the bound on the queue are the same. |
| `no_point_lacks_packs_for_another_disk…` | Its trap signalled a process that had ended seconds before. The id could by then be a thread of another test's node. | reasoned | It signals only jobs that still run. |
| `no_process_outlives_its_attempt…` | It looked for `/proc/PID` three attempts after that process had ended. | reasoned | It also compares when the process began. |
| `wait_safe_notices_an_emptied_folder`, `…whose_folder_was_emptied_while_it_ran` | `rm -r FOLDER/*` could find `owner.new`, `format.new` or `probe`, which go within milliseconds. | those files, but no failure | `rm -rf` |
| Every test that pauses a node | The node ran on until one of its threads had taken the signal, so it could answer the test's next step. | up to 7 ms at a load of 130, but no failure | `Cluster::pause` waits for that thread. |
| `data_works_beside_a_mount…` | `down` waits only 2 s for the unmount. | reasoned | If `down` took that long, the test waits on. |
| `corrupt`, in `coding.rs` | It could read a segment that was being deleted. | reasoned | It passes over that. |

These are left as they were.

| test | cause | seen |
|---|---|---|
| `the_help_and_the_flags_reach_the_benchmarks…` | The night's analysts do not wait for answers, so a starved cluster never catches up. | once, on a third of a busy core |
| `a_recomputation_commits_nothing` | Its maps took over a minute and were not run again, probably because their runs had been saved. | once, likewise |
| `an_attempt_that_met_a_full_disk…` | The worker must look at the disk within some 20 ms. | 0 of 14 at a load of 240 |
