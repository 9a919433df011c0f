# A step exited 0 though its write was refused

**Showed.** `salloc sh -c 'srun bash -c "printf ... > result" && rm input'` removed the input, and a quota had left the result empty. A step within a script did the same.

**Cause.** Only the end of a run asked its mount for lost writes.

**Fix.** Each step asks its worker as it ends. It fails if the mount has lost or refused anything since it began.

**Cost.** Two calls on the run's socket for each step. A step that runs beside the one whose write was refused fails too, as their job does.

**Test.** `no_step_succeeds_if_its_write_or_its_output_was_refused` has this case among others. It failed before, and so did the reproduction.

**Found by.** An independent test of batch scripts.
