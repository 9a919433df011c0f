# A run that had been given up submitted a job when the network healed

**Showed.** A script called `pactfs job submit` while its worker was cut off from the schedulers, and was reported `NODE_FAIL`. When the cut healed its job ran, and replaced a newer output. `scancel` with a key did likewise.

**Cause.** The client checked once that its run lasted, and then went on sending a request that named no run.

**Fix.** Each request that changes anything carries the run's warrant, and the scheduler checks it on arrival. The transaction that makes a job reads the run's folder too, since much can come before it. A scheduler of release 0.5.0 is not sent the warrant.

**Test.** `so_does_a_submission_that_is_on_its_way`.

**Cost.** One lookup for each such request of a script's, and a field in six requests.

**Found by.** An independent test of jobs and batch scripts.
