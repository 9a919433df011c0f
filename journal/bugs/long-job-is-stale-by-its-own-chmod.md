# A job that runs for over 10 s is stale by its own `chmod` (open)

**Showed.** A task read a file with `--at`, and then set its mode from 755 to 644. Nobody else did anything. If the job ran for over 10 s, `job run` then exited 1: "who may read /d/f in the snapshot v1 has changed". A shorter job was up to date. Such a job also cannot be resumed without `--accept`, and if it is submitted again while it runs, the job after it fails.

**Cause.** It came with [an earlier fix](own-chmod-hides-a-refusal-in-a-snapshot.md). `has_alone_changed` compares the task's answer with a `rights_probe` in the job's own snapshot. After 10 s that snapshot keeps only the input, unless the job has `data`, so the probe's `Locate` is refused and the digests differ.

**Fix.** None has been tried.

**Ended in 0.8.0.** [A job is now judged by versions](../up-to-date-by-version.md). This is not mended: the promise is narrower, and every job that read with `--at` gets "cannot tell".

**Test.** `a_job_that_read_in_a_snapshot_cannot_be_told_up_to_date_and_is_resumed_only_on_the_same_one`.

**Still open.** A narrower promise is no fix: nobody else has changed anything, and the job must be run again. [A script](../../bugs/open/long-job-is-stale-by-its-own-chmod) shows it.

**Found by.** An independent test of the fixes to jobs.
