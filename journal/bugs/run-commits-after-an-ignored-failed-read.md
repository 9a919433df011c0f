# `pactfs run` committed though its script had ignored a read of lost bytes

**Showed.** `pactfs cat /damaged | wc -c | pactfs put - /count` stored a short count.

**Cause.** [Workers ask](ignored-read-error-is-published.md) whether a participant's read met damage, and `run` did not.

**Fix.** It asks before it commits.

**Cost.** A script under `run` cannot go on past a damaged file.

**Test.** `a_task_that_ignores_a_failed_read_does_not_commit`.

**Found by.** An independent review, as a lead.
