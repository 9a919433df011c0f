# An atomic script that had been given up went on writing with its submitter's key

**Showed.** It had unset `PACTFS_TXN`. Its appends went on committing after it was reported `NODE_FAIL`.

**Cause.** The worker took `PACTFS_RUN` out of an atomic run's environment.

**Fix.** It leaves that there. An atomic run also heeds the trouble that such clients report, before it commits.

**Test.** `so_does_what_an_atomic_one_does`.

**Cost.** None.

**Found by.** An independent test of jobs and batch scripts.
