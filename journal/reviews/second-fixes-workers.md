# An independent review of what the reviews of workers, jobs, commands and the mount fixed

It took 17 fixes that reviewers had made themselves. Each bug's page says what was tried against it. All but [one](../bugs/failover-leaves-fates-behind.md) were tried on real processes, and no lost data was found.
It did not run the whole suite, the simulator or a fault run.

| found | |
|---|---|
| [An account passed on with its keys](../bugs/account-passes-on-with-keys.md), which a fix had caused | fixed |
| [An account passes on with files that it has left elsewhere](../bugs/account-passes-on-with-files.md), which that fix had caused too, and only its documents admitted | open |
| [A hung mount within an account's folder stopped that user's tasks](../bugs/hung-mount-stops-users-tasks.md) | fixed |
| [More calls than were known leave a thread seeing an old folder](../bugs/path-descriptor-sees-old-folder.md) | open, and its script now shows one of them too |

## Changes to existing tests

| changed test | verdict |
|---|---|
| The four that speak the protocol of joining raw | As strict. They send the same frames under the current version. With the old one they would get no further than its check. |
| The case of an unknown version | Stricter. It must still end in a hang-up, and now also carries a real request, which must not run. |
| The two tests of staging | As strict. They stage the same copies in rounds of the same size. At the usual threshold, `a_file_of_more_pieces_than_a_commit_holds_can_be_copied_cut_and_replaced` still needs staging. |
| The random workload's harness | As strict, by reading. The older workloads stage nothing and draw no further numbers, so their seeds deal what they did, under the same checks. |
| The rival's trigger in `late_answers.rs` | As strict. Each older test has the condition that it had, and still fails unless the rival has struck. |
| `Late::receive` | As strict: no answer passes before the rival has had its turn. The file's three tests passed 255 runs of 255 on a machine with a load of about 150, half of the lanes sharing two cores. |

A connection gives up on `receive` only every 15 s, so those runs seldom met that. In a build where it did so every 50 ms, one test failed 19 runs of 34: each new `receive` began another turn
of the rival's, and the answer never got through. At 15 s that would take an append as slow. This review made it wait for the turn that is under way, and that build then passed 40 runs of 40.

Another independent review judged that change by reading, and ran nothing: **as strict**. Each frame still starts a turn after it has arrived, and is handed over only once that turn has ended. No await lies between
its arrival and keeping the turn, so none is lost or reordered. All that has gone is a further turn for the same frame after the caller gave up, which no test could count on. No assertion, limit or workload changed.

## Reproductions that speak the protocol of joining

| reproduction | what it tests now | what stands in for it |
|---|---|---|
| `task-fills-workers-memory` | Nothing, since it sends version 1. With 2, the worker's peak was 90 MiB, of the 500 that it allows. | `all_of_a_transactions_participants_share_one_budget_of_memory` announces the same 24 frames of 64 MiB, and lets at most two be read. That is a tighter bound on the same code, though it does not measure a worker. |
| `long-snapshot-name-cuts-off-worker` | Nothing, likewise. With 2, the worker never hung up. | [Two tests](../bugs/long-snapshot-name-cuts-off-worker.md), one for each half of the fix. The worker's half had none before. |
| `task-freezes-its-worker` | What it did, by reading: it sends one byte with a descriptor, and never a version. | |

No other reproduction or acceptance script speaks it raw.
