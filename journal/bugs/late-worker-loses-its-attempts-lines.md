# A takeover lost the attempts of a worker that came back after their job had ended

**Showed.** `job logs` lacked attempts that had not committed, and the logs of those that had. The manual had been narrowed to allow it (J24).

**Cause.** A new scheduler dropped whatever a worker told it of a job that had ended.

**Fix.** It adds those lines to the ended job's timeline, for as long as that job has its name. They never change which attempt counts as the winner.

**Test.** `a_worker_that_reaches_the_new_scheduler_after_its_job_has_ended_still_adds_its_attempts`.

**Cost.** After a takeover, the scheduler may list all jobs' names to find such a job. The counts in an ended job's status stay as they were.

**Found by.** [An independent review](../reviews/growth-and-winners.md).
