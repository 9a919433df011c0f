# A killed step's process with no environment ran on

**Showed.** After `kill -KILL` of `srun`, a child that `env -i` had started, and that led no group, overwrote the result of the retry.

**Cause.** [The step's processes](killed-step-under-timeout-writes-on.md) were found by their environment and their groups, and a step shares its script's group.

**Fix.** Each step also gets a random limit on file locks. All of its descendants inherit that, `/proc` shows it, and Linux does not enforce it.

**Test.** `a_killed_srun_takes_along_a_process_with_no_environment_or_group_of_its_own`.

**Cost.** `ulimit -x` in a step shows a large number.

**Found by.** An independent test of jobs and batch scripts, on 0.6.0.
