# A task runs on after its user has left a group

**Showed.** A task read a group's file through `data`, and its user was then taken out of that group. The task went on, and its job published what it had read. 0.7.0 started it again, as the documents say.

**Cause.** By reading: leaving a group used to end the worker's session for that user. A worker now has one session for all users. The coordinator aborts only the transactions that it has heard of, and beginning one sends nothing.

**Status.** Open. The task gets nothing more from the cluster with that group's rights, and its worker's cache drops them within 3 s. To start it again, its commit would have to say which groups it began with.

**Test.** `bugs/open/task-runs-on-after-leaving-a-group`, which 0.7.0 passes.

**Found by.** An independent review; see [leases-0.8.0](../reviews/leases-0.8.0.md).
