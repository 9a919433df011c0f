# A command could crash while it detached a thread

**Showed.** One of 99 runs of `backup verify` died of `SIGSEGV`, in [a fault run](../runs/promise-checks.md) at a load of about 70. Pausing the threads of `export` with ptrace repeats it.

**Cause.** Tokio's `shutdown_background` wakes a runtime's threads to end, and then drops their handles. glibc's `pthread_detach` marks a thread as detached, and then reads its flags, which lie in its stack (glibc's bug 19951). If the thread ends in between, and about 20 others end after it, that stack has been unmapped.

**Fix.** A command that is about to exit forgets its runtime, and `batch` its threads' handles. So do the Slurm commands and the benchmarks. The one runtime that is ended in a process that goes on, a spare of `vital_runtime`, is joined.

**Cost.** None.

**Test.** `exiting::a_command_detaches_no_thread`.

**Found by.** The fault check, on seed 18202.
