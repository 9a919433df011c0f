# A task gave up its commit while the coordinator was left alone

**Showed.** The two namenodes that were not the coordinator were killed. A task that ended meanwhile gave up its commit after about 41 s, and ran again when they were back. With the coordinator among the dead, it waited. 0.6.0 does so too.

**Cause.** A worker's timeouts stood still only while no scheduler served it. A lone coordinator still answers reads, which is all that the scheduler needs. So the worker took "too few name-replicas can write" for trouble of its own.

**Fix.** A worker that has had nothing but refusals for 3 s asks the coordinator for its status. If that confirms its reign and cannot write, the worker's calls get their time anew.

Taking the refusal itself for proof was rejected. A coordinator that is cut off and replaced refuses in the same words, so a worker that reached only that one would hold its tasks for good.

**Test.** `a_task_waits_to_commit_while_the_coordinator_is_left_alone`.

**Cost.** In such an outage each worker asks for the status every 3 s.

**Found by.** An independent test of jobs through long outages.
