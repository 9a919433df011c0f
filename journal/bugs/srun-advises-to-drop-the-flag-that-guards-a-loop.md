# `srun` advised dropping the flag that guards a loop

**Showed.** `--input=none` was refused with "leave it out". Without it the first `srun` of a `while read` loop swallowed the list, and the loop exited 0.

**Cause.** Every unknown flag got that advice.

**Fix.** None does any more. The refusal of `--input` names `< /dev/null`.

**Cost.** None.

**Test.** `a_step_has_its_callers_flags_variables_and_umask_and_a_number_of_its_own` has this case among others. It failed before, and so did the reproduction.

**Found by.** An independent test of batch scripts.
