# What a visitor had half written committed with an atomic script

**Showed.** `srun --jobid` rewrote a file in an atomic script, and was hung up halfway. The script exited 0, and committed half of the file.

**Cause.** A script never learns how a step from a login node has ended.

**Fix.** The worker notes whether such a step has changed anything, on the mount or by a command. If so, and it does not exit 0, the script fails at once. [Why not always](../one-srun.md#visitors-of-an-atomic-script).

**Left.** A step that the script itself has started is the script's to judge, as any of its commands is.

**Cost.** While a visitor has changed nothing, each change of the script's reads its process's ancestors in `/proc`.

**Test.** `an_atomic_script_fails_with_a_visitor_that_had_changed_something_but_not_with_one_that_had_only_looked`, which failed before.

**Found by.** [An independent review](../reviews/slurm-0.8.0.md).
