# A script that excluded its only workers waited for ever

**Showed.** `sbatch -x` of the only worker of a queue was accepted, and stayed `PENDING`.

**Cause.** The check at submission looked at `--nodelist`, and not at `--exclude`.

**Fix.** It looks at both.

**Cost.** Such a script is refused.

**Test.** `a_script_that_could_never_start_or_would_not_be_atomic_is_refused_and_a_minute_comes_off_a_limit` has this case among others. It failed before, and so did the reproduction.

**Found by.** An independent test of batch scripts.
