# `srun` exited 0 though its output file was lost

**Showed.** On a login node's mount, over a quota, `srun -o out program` and `srun program > out` exited 0 and left an empty file.

**Cause.** A mount commits at `close`, whose result `srun` never read.

**Fix.** It closes both outputs before it acknowledges the exit code. If that fails it exits 1, and an atomic job commits nothing.

**Cost.** None.

**Test.** `no_step_succeeds_if_its_write_or_its_output_was_refused` has this case among others. It failed before, and so did the reproduction.

**Found by.** An independent test of batch scripts.
