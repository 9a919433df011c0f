# Tasks that sent files of `data` to stdout with `sendfile` hung their worker past `kill -9`

**Showed.** Eight tasks that did as `pv` does never ended, and their worker was lost.

**Cause.** The kernel holds a pipe's lock while a splice waits for its source, which here is the worker. The worker read those pipes on its runtime's
threads, where the read waited for the lock in spite of `O_NONBLOCK`.

**Fix.** Stdout and stderr are read, and closed, on threads of their own, as stdin was written already. The worker also closes its copies of the
task's ends before the command can start.

**Test.** `tasks_may_send_files_of_data_to_stdout_with_sendfile`. It failed without the fix, and the reproduction now exits 0.

**Cost.** A running task takes up to two more threads in its worker.

**Attempt to break it.** An independent review only reran the reproduction, which exited 0.

**Found by.** The independent reviews of `e9bd3a6`.
