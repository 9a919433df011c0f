# A scheduler that nobody could call kept its lease

**Showed.** With its port behind a firewall it answered each of the standby's challenges, and no job moved.

**Cause.** Answering a challenge needed only the filesystem.

**Fix.** A scheduler that no worker has called for 10 s lets the challenge stand.

**Test.** The simulator's `a_scheduler_that_no_worker_can_reach_gives_up_its_lease`. It failed without the fix, and the reproduction now exits 0.

**Cost.** If there is no worker at all, two schedulers that cannot reach each other pass the lease to and fro about every 10 s.

**Attempt to break it.** An independent review read the fix and its test, and reran the reproduction, which exited 0. It tried no variants.

**Found by.** The independent reviews of `e9bd3a6`.
