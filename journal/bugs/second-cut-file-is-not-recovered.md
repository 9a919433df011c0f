# The way back to a cut commit worked only once

**Showed.** The runbook was followed twice on one cluster. The second time its `cp` overwrote a segment of the backup, and the cluster started without the commit. It takes restored namenodes twice in a cluster's life.

**Cause.** The copy was put back by naming it as a segment. Its number was fixed, and its sums covered that. After one recovery, that namenode numbered its segments from there.

**Fix.** `pactfs admin recover-cut` reads the file and appends its batches through `DiskLog::write`, like any other splice. No segment gets a fixed number. It refuses a file that does not join on to the log,
which the `cp` answered by setting the log aside. The file's bytes are unchanged, so that those which release 0.1.0 wrote can be recovered: the old number survives only as the seed of their sums.

**Test.** `cut_commits_are_recovered_any_number_of_times_through_one_namenode` in `cli/tests/program/rollbacks.rs`, which is the old reproduction. The refusals are in `replica/src/log/tests.rs`.
The three tests `a_commit_that_looks_aborted_…` in `replica/tests/cluster.rs`, and `batches_are_copied_only_if_they_are_cut_…`, copied the file by hand. They now call the new code, and expect the same batches.

**Cost.** None.

**Attempt to break it.** None yet.

**Found by.** An independent tester of recent fixes.
