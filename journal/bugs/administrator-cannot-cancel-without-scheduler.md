# An administrator could not cancel a user's job while no scheduler ran

**Showed.** With the scheduler killed, an administrator's `job cancel --user alice` exited 1, saying that a path led through another's link.

**Cause.** Such a cancel reaches the job's folder by a link that the schedulers own. [A later fix](admin-writes-follow-users-link.md) forbids an
administrator to change one user's things through another's link.

**Fix.** The command reads the link, in the same transaction, and uses the folder's own path.

**Test.** `an_administrator_can_cancel_a_users_job_while_no_scheduler_runs`. It failed without the fix. The steps that had shown the bug then worked.

**Cost.** One more request.

**Attempt to break it.** An independent review tried nine jobs on real processes with every scheduler dead. It worked for one that waited for another, one with
`keep_going`, one with a name of 250 letters, and a second time. No task committed afterwards. A stranger was refused, and links to another user's folder that the
submitter had planted among the records led nowhere. But the submitter could [undo or forestall it](submitter-undoes-administrators-cancel.md), which is now fixed.
So is [forging the mark of publication](forged-publication-defeats-cancel.md).

**Found by.** An independent review; see [second-fixes-jobs](../reviews/second-fixes-jobs.md).
