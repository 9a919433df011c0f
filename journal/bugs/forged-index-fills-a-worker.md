# A forged index of a saved run filled a worker's memory

**Showed.** A user gave 30 maps one record, whose index had two million sections, all in a hole. The worker took 512 MiB for this job of one reduce. Each further map costs her a link, and the worker 16 MB.

**Cause.** An index was bounded only by what any request may hold, and a worker keeps those of saved runs until their job ends.

**Fix.** An index with more sections or samples than the job's partitioning can give is damaged, and fails the job.

**Test.** `a_worker_takes_no_index_with_more_parts_than_the_job_has` is the attack, and failed without the fix. The worker now takes about 120 MiB.

**Cost.** None. [Indexes of an honest size added up too](indexes-of-runs-fill-a-worker.md).

**Attempt to break it.** An independent review compared the bound with what makes an index: an honest one has at most eight samples for each part, and a combiner's output is partitioned as the job is.
Sixteen jobs of 1 to 16 reduces, by range and by hash, with and without a combiner, gave the right lines. It did not make sure that a worker loaded an index from a saved run.

**Found by.** An independent review; see [security-fixes](../reviews/security-fixes.md).
