# After a restore of the metadata, the advice for a job that keeps going went in a circle

**Showed.** The job failed with "run it again". `job run` said to resume it, and `job resume` failed with the first message (K18, O55).

**Cause.** Such a job keeps its work when it fails, and only `--again` discards that. It cannot be resumed, since it may have run after the backup.

**Fix.** The message and the runbook say to run it with `--again`, which suits every job. We did not discard its work unasked, since that may hold files which its tasks had removed.

**Test.** `jobs::script_log::a_job_that_keeps_going_and_was_restored_from_a_backup_names_a_way_to_run_it`, which fails without the fix.

**Cost.** None.

**Found by** an independent test of the operator's tools.
