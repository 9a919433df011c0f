# A job that a killed Snakemake left ran on after its rule was renamed

**Showed.** It could still commit its output beside the new run's job.

**Cause.** A job was cancelled only by one of the same name, and the name holds the rule's.

**Fix.** A job's description lists its outputs. A new job cancels each one left behind that shares an output with it.

**Cost.** None.

**Test.** `test_a_job_that_a_killed_snakemake_left_is_cancelled_though_its_rule_was_renamed`.

**Found by.** [A review](../reviews/mount-and-integrations.md).
