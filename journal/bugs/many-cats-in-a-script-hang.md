# A batch script with over 128 file commands in one pipeline hung for good

**Showed.** `paste <(pactfs cat A) <(pactfs cat B) ...` of 140 samples stayed `RUNNING` and printed nothing.

**Cause.** Each file command keeps its connection to the run's socket until it ends, and the worker accepted 128 at once. Those waited for `paste`, which waited for the rest. Steps from login nodes shared the same 128.

**Fix.** It accepts as many as the run may have processes, so none waits for a connection.

**Cost.** A run can make its worker hold more descriptors and open transactions.

**Test.** `more_file_commands_than_a_worker_once_took_may_wait_for_each_other`, which failed before.

**Found by.** An independent test of the clients.
