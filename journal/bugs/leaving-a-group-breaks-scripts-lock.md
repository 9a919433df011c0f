# Leaving a group broke a script's lock

**Showed.** Two scripts added to a table under `flock`. Their user left a group meanwhile. Both were `COMPLETED`, and one's line was gone.

**Cause.** That ends the user's sessions, and their locks. The run went on in a new session.

**Fix.** While a run holds any lock, all of its transactions are in that lock's session, and no other takes its place if it ends. So the coordinator refuses whatever comes after the loss, from the mount or from a file command. The run is requeued.

**Cost.** Such a run starts again, or with `--no-requeue` is `NODE_FAIL`. It gets a group that its user has joined only when it holds no lock.

**Test.** `a_run_that_has_lost_its_lock_writes_no_more_and_runs_again`.

**Found by.** An independent test of batch scripts.
