# A task that ignored a failed read was published

**Showed.** `wc -c < <(cat $PACTFS_MOUNT/reference)` printed 0 for a file whose blocks were lost, and its job published that. So did `pactfs cat`. With `data` the attempt failed.

**Cause.** Only `data` told the worker of a failed read. An outage ends the attempt's transaction, but lost bytes do not.

**Fix.** A mount that meets such trouble dooms its transaction, and the worker stops the attempt. The worker also remembers lost bytes that it met in reading for a command or a library.

**Test.** `a_task_that_ignores_a_failed_read_does_not_commit`.

**Cost.** A task cannot go on past a file that is lost.

**Found by.** An independent review, by reading.
