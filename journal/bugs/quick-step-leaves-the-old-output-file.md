# A quick step left an earlier run's output in its file

**Showed.** Under `salloc`, about one `srun -o changes diff a b` in ten exited 0 without having emptied the file.

**Cause.** The caller opened its files while the command ran, and returned as soon as it had the exit code.

**Fix.** The command starts only once the caller has opened them.

**Cost.** One more round trip before a command starts.

**Test.** `a_step_has_its_callers_flags_variables_and_umask_and_a_number_of_its_own` has the case, but cannot force the race, and failed before for other reasons. The reproduction now finds no old file in 500 runs.

**Found by.** An independent test of batch scripts.
