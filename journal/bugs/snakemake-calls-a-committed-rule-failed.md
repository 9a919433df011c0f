# Snakemake called a rule failed that had committed

**Showed.** A job was cancelled between its rule's commit and its publication. Snakemake reported a failure, and kept its old record for the new output. Also, `--immediate-submit` was accepted, though a job does not wait for its inputs.

**Cause.** The executor went by the job's state.

**Fix.** A rule commits a receipt with its outputs, and the executor goes by that. `--immediate-submit` is refused.

**Cost.** One more small file for each job.

**Test.** `test_a_job_that_is_cancelled_once_its_rule_has_committed_has_succeeded` and the test after it, which failed before.

**Found by.** Reading, in an independent test of the Snakemake plugin.
