# An atomic script copied a spoilt log with a command

**Showed.** `pactfs cp LOG result` committed no rows after `> /dev/stderr`, and each row twice with `--open-mode=append`.

**Cause.** [The check of such logs](atomic-rerun-empties-its-log.md) knew only of reads through the mount.

**Fix.** A shared transaction notes the paths that its participants read or copy, and those count too. A mere look at the log's size does not, since `ls -l` takes one.

**Cost.** After 1,024 such paths, the log counts as read.

**Test.** `an_atomic_script_that_looks_at_its_log_commits_nothing_that_a_spoilt_log_has_misled`.

**Found by.** An independent test of the later fixes to batch scripts.
