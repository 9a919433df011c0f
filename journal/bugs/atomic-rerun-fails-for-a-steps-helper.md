# An atomic script fails for a step's helper (open)

**Showed.** A step of an atomic script started a helper with `setsid`, and the script ran `ls -l`. It was `FAILED`, and committed nothing. Release 0.4.0 completed it.

**Cause.** Such a run's log is a file of its mount. [A daemon may hold that as its stderr](atomic-rerun-fails-for-a-helpers-stderr.md), but the `cat` that `srun` leaves has it as its stdout.

**Why it is open.** Excusing that `cat` would also excuse a daemon that holds the step's stdout. Undoing the fixes behind it would bring back lost output. No fix has been tried.

**Test.** [`bugs/open/atomic-rerun-fails-for-a-steps-helper`](../../bugs/open/atomic-rerun-fails-for-a-steps-helper).

**Found by.** An independent test of the last fixes to batch scripts.
