# At a queue's cap, narrow scripts starved a wide one

**Showed.** With `--cores-max 2`, a script of two cores was overtaken by each later one of one core. `--cores-each-user` did the same among one user's scripts.

**Cause.** A line whose next script would pass a cap made no bid, and so reserved nothing.

**Fix.** [Holding a cap](../caps.md). A job's wide tasks starved in the same way, and hold a cap too.

**Cost.** Up to the wide script's width less one core may be idle, unless scripts with time limits fill them.

**Test.** `narrow_scripts_do_not_starve_a_wide_one_at_a_cap` and `a_script_that_cannot_delay_a_wide_one_uses_the_cores_of_the_cap_that_that_holds`. With the new bid at a cap taken out, both fail. `narrow_tasks_do_not_starve_a_wide_one_at_a_cap` is for tasks; a script of that case failed before.

**Found by.** [An independent review](../reviews/slurm-0.8.0.md).
