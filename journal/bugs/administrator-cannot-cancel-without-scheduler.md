# An administrator could not cancel a user's job while no scheduler ran

**Showed.** With the scheduler killed, an administrator's `job cancel --user alice` exited 1, saying that a path led through another's link.

**Cause.** Such a cancel reaches the job's folder by a link that the schedulers own. [A later fix](admin-writes-follow-users-link.md) forbids an
administrator to change one user's things through another's link.

**Fix.** The command reads the link, in the same transaction, and uses the folder's own path.

**Test.** `an_administrator_can_cancel_a_users_job_while_no_scheduler_runs`. It failed without the fix. The steps that had shown the bug then worked.

**Cost.** One more request.

**Attempt to break it.** None yet.
