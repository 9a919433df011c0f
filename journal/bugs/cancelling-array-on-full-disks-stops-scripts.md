# Cancelling an array on full disks stopped all scripts

**Showed.** The datanodes were full, and a user cancelled 50,000 tasks. From then on no script started, ended or could be cancelled.

**Cause.** A batch of the log that was too large for a note went to the datanodes, and all later batches waited for it.

**Fix.** A large batch is split into several notes, in one commit. That covers many ends with long messages too.

**Cost.** The namenodes hold a few bytes for each such task until the next checkpoint.

**Test.** `a_large_array_is_cancelled_with_no_datanode`.

**Found by.** An independent test of batch scripts.
