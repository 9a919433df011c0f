# A script inherited the number of another's GPU

**Showed.** A script that held GPU 0 submitted one that asked for none. Both ran at once with `CUDA_VISIBLE_DEVICES=0`. Other resources' variables passed on too.

**Fix.** A worker sets the variables of all that it offers, for every task and script. They are empty for what was not asked for.

**Test.** `no_gpu_is_given_twice_through_a_workers_restart_and_a_change_of_scheduler`.

**Found by.** [An independent tester](../reviews/batch-scripts.md) of batch scripts.
