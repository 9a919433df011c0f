# A job that was submitted twice fails the one after it for a later change (open)

**Showed.** `job submit` exited 3, and was repeated. After that, somebody changed a file that the job read through `data`. The job published the right output, but the one with it in `after` failed without starting. Had the first reply arrived, both would have published.

**Cause.** The second submission joined the running job. What a joined job has read is compared with the files as they are when the next job starts, and not as they were at the join. The manual of 0.4.0 describes that check too.

**Fix.** None has been tried. It takes a snapshot of the moment of the join, kept until the job has ended. Times of change alone cannot tell a file that changed only afterwards from one that changed before as well.

**Test.** [A script](../../bugs/open/repeated-submit-fails-the-next-job).

**Found by.** [The second recorder](../runs/promise-checks.md), with `--impatient`.
