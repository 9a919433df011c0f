# A visitor that only queries a database fails an atomic script (open)

**Showed.** All of an atomic script's work is discarded. Plain use. New: the program before visitors were judged passes. A user looks into a running atomic script with `srun --jobid`, and runs a SELECT on its SQLite database, or any program that opens a file for writing and writes nothing. If that step then fails, or its window is closed, the script is killed and FAILED.

**Cause.** The mount reports each open for writing as a change, so that no write pays for it, and crates/jobs/worker/src/batch/steps.rs believes that.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/visitor-that-only-queries-fails-an-atomic-script), which is expected to fail.

**Found by.** An independent test of the fixes to steps.
