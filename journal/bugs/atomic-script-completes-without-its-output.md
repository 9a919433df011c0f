# An atomic script completed without its output

**Showed.** An atomic script listed its folder, and then printed more than its quota allowed. It was `COMPLETED` with an empty log, and its dependent ran.

**Cause.** A run that held its logs back committed before it wrote them.

**Fix.** The commit is always the last step. Such a run's logs are [part of its transaction](atomic-script-packs-its-output-empty.md). So a worker that dies just after the commit cannot lose them either.

**Cost.** None beyond that fix's.

**Test.** `an_atomic_script_whose_log_does_not_fit_commits_nothing`.

**Found by.** An independent test of batch scripts.
