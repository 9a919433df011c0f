# A cluster that was made afresh ran out of task accounts

**Showed.** Clusters were made again and again on one machine with one range of ten ids. After a few, every task failed with "out of task accounts", and jobs waited for ever.

**Cause.** [An id belonged to one user of one cluster for good](namesakes-share-an-account.md).

**Fix.** Once a range is used up, the oldest id of a cluster that has no worker on the machine passes on. It must have no process. What it owns in the shared folders and
`/var/tmp` must first have been removed, and its jobs' folders on workers that were killed are closed to it. For that, the table has a file for each cluster, which lists
its workers' folders, and which they keep locked.

This fix was later undone, with its tests, because [an id's files passed on with it](account-passes-on-with-files.md). A used-up range is again a refusal, and a runbook says how to free ids.

**Test.** `a_used_up_range_serves_a_new_cluster_once_nothing_is_left_of_the_old` and `no_account_passes_on_while_its_cluster_has_a_worker_or_it_has_a_process`, in
`crates/app/cli/tests/program/jobs/accounts.rs`. Without the fix the first one's job never ran, and the second failed. A script that takes two of ten ids was then run 14 times in a row, and passed each time.

**Cost.** What an id owns elsewhere, as in a site's own scratch space or within another's folder in `/tmp`, passes on with it. The machine's workers wait for the table while an id is cleared.

**Attempt to break it.** An independent review killed a worker whose task had left closed files, a FIFO, links, a folder of mode 0, a name that is no text and a System V segment,
and had opened its working folder to all. A user of a new cluster then got the id and could reach none of those, and what the links led to was unharmed. While something was mounted
within the old folder, the id did not pass on. But the new user read [a key in the kernel's keyring](account-passes-on-with-keys.md), which is fixed, and
[a file within another's folder](account-passes-on-with-files.md), which was open. A crash of the machine was not tried.

**Found by.** An independent review; see [blocks-fixes](../reviews/blocks-fixes.md).
