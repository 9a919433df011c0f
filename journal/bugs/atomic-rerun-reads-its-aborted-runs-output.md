# An atomic script read its aborted run's output

**Showed.** With `--open-mode=append`, an atomic script sorted its log into a result, which had each row twice.

**Cause.** Since [a fix](atomic-script-packs-its-output-empty.md) the second run reads the real log, which still had the first run's rows.

**Fix.** Such a run fails if it reads or moves that log. Cutting the first run's rows off is not safe, since others may append to the same file.

**Cost.** Such a script must leave out that flag, or keep its results in another file.

**Test.** `an_atomic_script_that_looks_at_its_log_commits_nothing_that_a_spoilt_log_has_misled`.

**Found by.** An independent test of the fixes to batch scripts.
