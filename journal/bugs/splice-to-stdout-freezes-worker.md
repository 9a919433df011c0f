# A task that spliced from a quiet socket to its stdout stopped its worker for everybody

**Showed.** Another user's job did not run, even after the first was cancelled.

**Cause.** The same as [with `sendfile`](sendfile-from-data-hangs-worker.md): the runtime's threads waited for pipes' locks.

**Fix.** The same threads.

**Test.** `tasks_that_splice_from_a_quiet_socket_do_not_stop_their_worker`. It failed without the fix, and the reproduction now exits 0.

**Cost.** None beyond those threads.

**Attempt to break it.** An independent review only reran the reproduction, which exited 0.

**Found by.** The independent reviews of `e9bd3a6`.
