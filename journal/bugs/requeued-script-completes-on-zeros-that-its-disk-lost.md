# A requeued script completed on zeros that its disk gave it

**Showed.** A worker's disk lost a write to an ordinary script's `$TMPDIR`, and the script saved 17 MB of zeros in a checkpoint. After `scontrol requeue` its next run took that up, and was `COMPLETED`.

**Cause.** The worker [found the loss](script-commits-zeros-that-its-scratch-disk-lost.md) and reported a failure. But a run that had been told to requeue became pending whatever its verdict.

**Fix.** If such a run of an ordinary script reports a failure, the scheduler cancels it in the commit that ends it. The failure stays as its reason.

Making it `FAILED` in `end_run` was rejected. Every release replays the log of scripts by that rule, so a new scheduler would panic at an old log's next start of that script, and an old one would run it again.

**Test.** `a_script_whose_disk_has_lost_a_write_is_not_run_again_though_it_was_requeued`.

**Cost.** It is `CANCELLED` and not `FAILED`. So is a script that fails for another reason than its exit code just as it is requeued.

**Found by.** An independent test of the fixes to jobs and batch scripts.
