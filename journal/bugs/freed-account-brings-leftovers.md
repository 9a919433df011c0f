# A task account that the operator had freed brought its last owner's things, or had two owners

**Showed.** An old cluster's worker was killed during a task, while a new cluster's was waiting for an account. The operator freed the id, and the new user's task owned the old one's System V objects, which the runbook's `find` cannot list, and its names in `/tmp` and `/dev/shm`. And when an id of a running cluster was freed, its next two users ran under that one id. An independent review found both.

**Cause.** Leftovers went only at the end of an account's last job, or when a worker started. And a worker remembered each user's id for as long as it ran. The runbook forbids the second case, but nothing told the operator which of the table's clusters was the running one.

**Fix.** Whoever enters an account that nobody is using first removes its leftovers. A worker checks the table's entry for each job. The refusal names its own cluster.

**Test.** `a_freed_account_brings_nothing_that_a_killed_worker_would_have_removed` and `a_worker_does_not_go_on_using_an_account_that_has_been_freed`, in `crates/app/cli/tests/program/jobs/accounts.rs`. Both failed without the fix.

**Cost.** A job whose user has no other on a machine begins there with one listing of `/tmp` and the other shared places.

**Attempt to break it.** An independent review read it for races between entering, tidying and freeing, and found none that the runbook allows. The tests of accounts passed three times on two processors of a busy machine.

**Found by.** An independent review; see [security-fixes](../reviews/security-fixes.md).
