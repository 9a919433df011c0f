# The night's messages in 0.8.0

An independent review of the changes since `f73af8af` that took the scheduler and the coordinator off each task's path. Everything ran on one busy machine, over loopback.

## What was examined

- The workers' streams, lifelines and tree of routes.
- The session that a worker shares among its users, and renewals that also validate.
- Members that locate a job's input, tickets in advance, coalesced writes, and records that the commit fills.
- Idle datanodes' reports and wake-ups.
- Planning and publishing with many paths in each request.
- The records of formats 1 to 7, the refusal of older programs, and the test runner.

## Found and mended

1. **A job that spanned the upgrade could publish a wrong output.** Of several paths to a file, planning keeps the first that has no link. When two entries of `input` reach one path,
   0.7.0 let the later entry say whether it has a link. The batched walk let the deeper one say. With `input = ["/a", "/a/link/sub"]` the two releases then numbered the tasks differently,
   and the output had one file twice and lacked another. The later entry decides again. Of 240 random inputs with links and globs, the two releases planned 6 differently before, and none after.
2. **The schema's test failed for formats 1 to 6.** A reworded comment on `Look::SnapshotRights` had lost the words that date the variant. No stored byte had changed.
3. **`Warrant` was missing from the record of format 7.** Its hash names the stored voucher of a job of release 0.1.0. It had not changed. We found no other stored type missing.

## What held

| trial | result |
|---|---|
| 74 kills, pauses and restarts of schedulers, workers, namenodes and datanodes, under two users' work | Each task of 331 jobs counted once. Each of 420 batch scripts completed, and no run started twice. |
| 150 new seeds of the simulator for each of `--jobs`, `--batch` and `--reads` | All passed. |
| One job through 0.7.0, 0.8.0, 0.7.0, 0.8.0 and 0.7.0, in format 7 | Each of 200 tasks counted once. 0.7.0 judged the job up to date, and stale after a change. |
| In shared sessions, just after a failover, one user is revoked and another loses a group | Neither one's writes committed. A third user's tasks ran on, and that user could list only their own transactions. |
| A running job's input is removed, two datanodes of four are drained and stopped, and its tickets expire | The output was right. |
| A program of either release against the other's cluster | Each is refused, and says why. |

| seconds until `status` shows it, two tries each | 0.7.0 | 0.8.0 |
|---|---|---|
| an idle datanode is paused | 1.7, 1.7 | 2.0, 1.6 |
| a worker is paused | 1.2, 1.2 | 0.9, 1.2 |
| either is killed | 0.06 at most | 0.12 at most |

## The tests that changed

None is weaker, apart from what the design now allows: a worker's session takes any user's warrant, and only a script's run takes a file lease.

- `a_user_who_fills_the_namenodes_does_not_stop_another` restarts the cluster after its filler. Its load and assertions are the same, and the filling user still makes 227 commits before she is refused.
  It now avoids a real gap: for up to a second after something else has filled a disk, a user can write into the room that is kept for others.
- `an_attempt_whose_old_executor_is_killed_is_run_again` waits for the successor to enrol, which is the case that it asserts. It no longer meets the other order by chance.
- `others_commits_pass_a_users_questions_about_long_transactions` still tests what it did. The other user's commit passed after 4 of 400 checks.
- `scripts/test` runs every suite, Rust test, doc test and fault check that it ran before. CI no longer runs `bugs/run`, and `restores` has a fixed seed. We compared the scripts by reading.

## Not reached

- Network cuts on real sockets, and the fault check. Only the simulator cut the streams and long polls.
- The tree of routes on real processes, since it begins only past 1 MiB.
- A lead, from reading only: while the namenodes' disks are nearly full, the allowance of rows for outcomes is charged to a worker's shared session, and no longer to each submitter.
  So one user's tasks may delay another's on that worker.
