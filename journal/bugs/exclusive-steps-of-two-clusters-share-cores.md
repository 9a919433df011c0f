# Exclusive steps of two clusters on one machine waited for each other

**Showed.** Two clusters without accounts ran on one machine. An exclusive step of one's job 1 waited for that of the other's job 1, which changed the results of tests that ran side by side.

**Cause.** The socket that holds a core was named by account, job and run alone.

**Fix.** Its name also has the device and inode of the run's file of steps.

**Test.** `an_exclusive_step_does_not_wait_for_one_of_another_cluster`.

**Found by.** An independent test of the fixes to jobs and batch scripts.
