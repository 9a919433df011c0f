# A job that a killed Snakemake left can overwrite a newer output (open)

**Showed.** The job goes on if the next run makes its output by a local rule, or with another executor. If it has begun by then, it fails on a clash. If it is still queued, or loses its worker, it replaces the new output.

**Cause.** Such jobs were cancelled only when the executor submitted one with the same output.

**Fix.** They are also cancelled for the local rules that a run starts with. **Still open** for another executor, which runs none of our code, and for a local rule that a checkpoint adds later.

**Cost.** None.

**Test.** `test_a_job_that_a_killed_snakemake_left_is_cancelled_when_its_output_is_made_here`. Its first case failed before, and its second is expected to fail.

**Found by.** Reading the guide, which admitted it.
