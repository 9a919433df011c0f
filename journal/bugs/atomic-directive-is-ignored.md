# `#PACTFS --atomic` was ignored if it was indented or followed a command

**Showed.** The script ran as an ordinary one, so a failure left half of its work.

**Cause.** It was read by Slurm's rule for `#SBATCH`.

**Fix.** `sbatch` refuses such a line, unless it is in a here-document, which may be another script.

**Cost.** A script that has one within a quoted string of several lines is refused too, unless [that string has a `#!` line](directive-in-a-string-is-refused.md).

**Test.** `a_script_that_could_never_start_or_would_not_be_atomic_is_refused_and_a_minute_comes_off_a_limit`, which failed before, and `a_directive_of_ours_is_never_ignored`.

**Found by.** An independent test of batch scripts.
