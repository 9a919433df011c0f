# Namesakes in two clusters got one task account

**Showed.** Two clusters used one range of ids on a machine, one after the other. The second one's `ann` ran under the first one's id, and so could read what that had left.

**Cause.** A user with no entry in the table [took over a namesake's](namesake-takes-over-an-account.md) if no worker was using it.

**Fix.** An entry belongs to one user of one cluster for good.

**Test.** `a_namesake_gets_no_account_of_a_cluster_that_is_stopped`, in `crates/app/cli/tests/program/jobs/accounts.rs`. It failed without the fix.

**Cost.** Each new cluster takes new ids, so making clusters again and again uses a small range up. Tasks then fail, and the message says what to remove. Two tests and
the outside check had fixed ranges, and now draw theirs at random.

**Attempt to break it.** An independent review fixed its cost, by which [a cluster made afresh ran out of accounts](task-accounts-are-used-up.md). An id then passed on as a last resort, until [that was undone](account-passes-on-with-files.md).

**Found by.** Not recorded. It was met while other bugs were being fixed.
