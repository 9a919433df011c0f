# An atomic command on a terminal lost its work to a `timeout` that it had ended

**Showed.** `srun --atomic --pty bash -c 'timeout 50 monitor & work; kill $!'` committed nothing.

**Cause.** Every group but the command's own was taken for a job of a shell, and `timeout` makes one.

**Fix.** Groups count as jobs only once some process has had job control, which shows in its ignoring Ctrl-Z.

**Cost.** A script with `set -m` commits though a job fails after its exit, as it does without `--pty`.

**Test.** `what_fails_after_an_atomic_commands_exit_discards_its_work_only_if_it_is_a_shells_job`, which failed before.

**Found by.** [An independent test of the fixes](../reviews/steps-fixes-0.9.0.md). No release had it.
