# An atomic script's second run emptied its log

**Showed.** An atomic script ran `ls -l`, and wrote a note to `/dev/stderr`. It was `COMPLETED`, and its earlier output was gone.

**Cause.** [A fix](atomic-script-packs-its-output-empty.md) gave that run the log itself in place of a pipe.

**Fix.** The mount notes such an open. Before the commit, the log is written again from its copy. If the script has also read or moved that log, or has `--open-mode=append`, it fails and says why.

**Cost.** Those failures. Nothing commits in them, and the log is kept.

**Test.** `an_atomic_script_that_looks_at_its_log_commits_nothing_that_a_spoilt_log_has_misled`.

**Found by.** An independent test of the fixes to batch scripts.
