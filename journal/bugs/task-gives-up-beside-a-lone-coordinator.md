# A task gives up its commit while the coordinator is left alone (open)

**Showed.** The two namenodes that were not the coordinator were killed. A task that ended meanwhile gave up its commit after about 41 s, and ran again when they were back. With the coordinator among the dead, it waited. Only work is lost.

**Cause.** A worker's timeouts stand still only while no scheduler serves it. A lone coordinator still answers reads, which is all that the scheduler needs. So the worker takes "too few name-replicas can write" for trouble of its own.

**Fix.** The refusal itself is no proof of an outage. A coordinator that is cut off and replaced refuses in the same words, so a worker that reached only that one would hold its tasks for good.

One fix was written, but left out because the job tests had not been run on it. In `CoordinatorLink::call`, a worker that has had nothing but refusals for 3 s asks the coordinator for its status.
If that `is_confirmed` and is not `writable`, it counts as having been served. No format changes.

**Test.** [A script](../../bugs/open/task-gives-up-beside-a-lone-coordinator).

**Found by.** An independent test of jobs through long outages.
