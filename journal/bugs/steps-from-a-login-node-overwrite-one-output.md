# Steps from a login node overwrote one output file

**Showed.** Under `salloc`, every `srun -o out.%J` wrote `out.JOB.0`.

**Cause.** The step's number was drawn on the worker, and never sent back.

**Fix.** The far end sends the number, the caller opens its files, and only then does the command start.

**Cost.** One more round trip before a command starts. A terminal's messages have two more fields, in format 9.

**Test.** `a_step_has_its_callers_flags_variables_and_umask_and_a_number_of_its_own` has this case among others. It failed before, and so did the reproduction.

**Found by.** An independent test of batch scripts.
