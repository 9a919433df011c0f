# Removing a running script's log fails it

**Shows.** After `rm slurm-*.out`, a script that prints more and exits 0 is `FAILED`, with "Stale file handle". An atomic one loses all its work.

**Cause.** Any lost write fails a run, and a write to a file that another client has removed is lost.

**Open.** The mount reports a removed file as it does one that another client has overwritten. A fix must tell those apart, and excuse only the logs, since a lost result must still fail the run.

**Found by.** [An independent tester](../reviews/batch-scripts.md) of batch scripts.
