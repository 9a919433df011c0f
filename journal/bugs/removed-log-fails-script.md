# Removing a running script's log failed it

**Showed.** After `rm slurm-*.out`, a script that printed more and exited 0 was `FAILED`, with "Stale file handle". An atomic one lost all its work.

**Cause.** Any lost write fails a run, and a write to a file that another client has removed is lost.

**Fix.** The mount treats a log that anybody has removed as it does a file that it has removed itself: writes succeed, and commit nothing. `/dev/stderr` can still be opened. A lost write to any other file still fails the run.

Excusing the loss only at the end would have left `echo` failing under `set -e`. The mount knows a log by the flags that the worker opens it with. Its path may lead through links, and asking for its inode would race with the removal.

**Tests.** `removing_or_moving_a_running_scripts_log_costs_at_most_that_log` and `removing_another_file_that_a_script_appends_to_fails_it`.

**Found by.** [An independent tester](../reviews/batch-scripts.md) of batch scripts.
