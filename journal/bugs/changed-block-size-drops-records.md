# A job lost or repeated records if the block size changed while it ran

**Showed.** The cluster was restarted with another `block_bytes`, and a job without `split` then published the wrong number of lines.

**Cause.** Each scheduler cut the input by the block size of the moment, and finished tasks are known only by number.

**Fix.** Submission writes the block size into the job's spec as its `split`.

**Test.** `a_job_keeps_its_splits_when_the_block_size_changes`. It failed without the fix, and the reproduction now exits 0.

**Cost.** None.

**Attempt to break it.** An independent review read the fix and its test, and reran the reproduction, which exited 0. It tried no variants.

**Found by.** The independent reviews of `e9bd3a6`.
