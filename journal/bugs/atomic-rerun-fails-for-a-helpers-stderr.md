# An atomic script failed for a helper's stderr

**Showed.** An atomic script started a helper with `setsid`, and ran `ls -l`. It was `FAILED`, since that daemon held its log.

**Cause.** Since [a fix](atomic-script-packs-its-output-empty.md), such a run's stderr is a file of its mount, and so counted as output.

**Fix.** A daemon may hold that log as its stderr, as it may hold the pipe.

**Cost.** None.

**Test.** `a_daemon_may_hold_the_stderr_of_an_atomic_script_that_looks_at_its_log`.

**Found by.** An independent test of the later fixes to batch scripts.
