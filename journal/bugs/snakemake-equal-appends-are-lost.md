# Snakemake jobs that appended the same line added it once

**Showed.** Four jobs each appended `PASS` to one file. All succeeded, and it gained one line.

**Cause.** A job that found the very bytes that it was about to store took that for no clash, so that two rules could make one index. The overlay shows only the end result, which is the same for an append or a counter.

**Fix.** Such a job commits nothing, and the executor submits it again, on a snapshot that has the other's write. There is no clash if the bytes are also those of the job's own snapshot, so rules that all make one index run at most twice. Failing the later job would have broken those workflows.

**Cost.** Such a job runs again. Of N jobs that append the same line at once, the last may run N times.

**Test.** `test_jobs_that_append_the_same_line_each_add_it`.

**Found by.** An independent test of the clients.
