# A job started under `run` stayed outside its transaction

**Showed.** It read the old input, and its output stayed when the script failed.

**Cause.** `job` commands never looked for an enclosing transaction.

**Fix.** `job run`, `submit`, `resume` and `cancel` are refused under one, and so are the `admin` commands that change something.
A Python client that has joined refuses likewise.

**Test.** `a_job_cannot_start_under_a_transaction` fails on the program from before the fix. The reproduction now exits 0. Python's
`test_a_joined_client_starts_no_job` fails with the fix taken out.

**Cost.** A task that submits a job must unset `PACTFS_TXN` to do so.

**Attempt to break it.** An independent review reran the reproduction, and tried `job cancel`, `admin drain`, `mount` and `snapshot delete`
under `run`. The first three are refused, and the last joins. `user revoke` changes only local files, and that stays done.

**Found by.** The independent reviews of `e9bd3a6`.
