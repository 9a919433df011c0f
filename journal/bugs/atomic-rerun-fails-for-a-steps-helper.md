# An atomic script failed for a step's helper

**Showed.** A step of an atomic script started a helper with `setsid`, and the script ran `ls -l`. It was `FAILED`, and committed nothing. Release 0.4.0 completed it.

**Cause.** Such a run's log is a file of its mount. [A daemon may hold that as its stderr](atomic-rerun-fails-for-a-helpers-stderr.md), but the `cat` that `srun` leaves has it as its stdout.

**Fix.** That `cat` is no longer judged. A daemon that holds its pipe is judged as if it held the file. The daemons are killed first, and the `cat` is waited for, so nothing stays in the pipe.

**Test.** `a_steps_daemon_may_hold_its_stderr_but_not_its_stdout_when_the_log_is_in_the_transaction`.

**Cost.** None.

**Found by.** An independent test of the last fixes to batch scripts.
