# Ctrl-C committed half of an atomic `srun`

**Showed.** `srun --atomic bash -c 'program > >(gzip > result)'` had exited 0, and its writer was still at work. Ctrl-C killed the writer, and the part that it had written committed.

**Cause.** The far end passed signals on after the command's exit, and the command's 0 still decided the commit.

**Fix.** [There is one `srun`](../one-srun.md). Its reaper waits for what an atomic command has left. Any signal during that wait discards all, and so does `INT` or `QUIT` before it.

**Cost.** A command that catches Ctrl-C and exits 0 no longer commits, unless it has a terminal.

**Test.** `an_atomic_job_that_is_interrupted_commits_nothing_whatever_its_command_makes_of_that`, which failed before.

**Found by.** An independent test of batch scripts.
