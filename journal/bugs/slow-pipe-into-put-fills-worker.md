# A task that piped single bytes into `pactfs put` made its worker hold gigabytes

**Showed.** Storing 600 KB was enough.

**Cause.** The worker kept each frame until it had a block, and each frame kept the buffer of 8 KiB that it had arrived in.

**Fix.** Frames are copied into one buffer as they come.

**Test.** `a_slow_pipe_into_put_costs_its_worker_no_more_than_its_bytes`. It failed without the fix, and the reproduction now exits 0.

**Cost.** None: they were copied together at the end before.

**Attempt to break it.** An independent review read the fix and its test, and reran the reproduction, which exited 0. It tried no variants.

**Found by.** The independent reviews of `e9bd3a6`.
