# An allocation lost what its steps had left in their home

**Showed.** `salloc srun sh -c 'program > ~/result'` exited 0 under a task account, and the file was nowhere.

**Cause.** `salloc` replaced its job's folder by `/`, since the folder need not exist on the worker. That is where the home's copy was tried.

**Fix.** The job keeps its folder, and the worker starts an allocation in `/`. If the copy fails even so, `salloc` exits 1.

**Cost.** None.

**Test.** `an_allocation_outlasts_a_signal_to_its_steps_keeps_their_home_and_ends_as_its_command_does` has this case among others. It failed before, and so did the reproduction.

**Found by.** An independent test of batch scripts.
