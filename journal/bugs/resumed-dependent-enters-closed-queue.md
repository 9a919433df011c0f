# A resumed dependent entered a closed queue

**Showed.** A job had failed only with the one before it. Its queue was then closed to its user. Resuming the first ran the second there.

**Cause.** Dependents were revived with no look at their queue.

**Fix.** Reviving a job takes [a pass](removed-queue-returns-open-to-all.md), which only the queue's door gives, by the user's present groups. A dependent that gets none stays failed.

**Cost.** One more request for each dependent.

**Test.** `a_dependent_is_not_resumed_into_a_queue_that_has_been_closed_to_its_user`.

**Found by.** An independent test of jobs.
