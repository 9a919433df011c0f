# A command can crash while it detaches a thread (open)

**Showed.** One of 99 runs of `backup verify` died of `SIGSEGV`, in [a fault run](../runs/promise-checks.md) at a load of about 70.

**Cause.** The instructions in the kernel's log are those of glibc's `pthread_detach`, on the main thread. It marks a thread as detached, and then reads that thread's flags. That read faulted.
So we infer that the thread ended in between, and that its stack was unmapped. The likely caller is `shutdown_background` in `cli/src/context.rs`, which tells the runtime's threads to end, and drops their handles. We have no backtrace.

**Fix.** None has been tried. A command could leave its runtime alone as it exits, or join its threads. The Slurm commands and `host/src/tokio_runtime.rs` make the same call.

**Test.** None yet. Pausing the main thread at that instruction should show it.

**Found by.** The fault check, on seed 18202.
