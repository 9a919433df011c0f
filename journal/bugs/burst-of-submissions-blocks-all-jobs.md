# One user's burst of submissions passed the limit on his jobs, and nobody else could submit

**Showed.** 20,500 submissions sent together were nearly all accepted. They held every named snapshot, so others' jobs were refused, also
after the scheduler was replaced.

**Cause.** The count was checked long before a job was counted, and not at all for dependents that are resumed.

**Fix.** A job takes a place just before it is recorded, and counts from then on. Resuming takes one too.

**Test.** `submissions_that_arrive_together_do_not_pass_the_limit_on_a_users_jobs` was seen to fail without the fix. The reproduction then
exited 0. Since [a submission has one more field](late-submission-revives-cancelled-job.md) it cannot tell, and exits 2. A copy that sends one more zero byte had 1,000 of its 20,500 accepted, and exits 0.

**Cost.** A dependent that finds its user at the limit stays failed, and must be resumed by hand.

**Attempt to break it.** An independent review reran the reproduction and read the fix, and found nothing. It tried no variant.

**Found by.** The independent reviews of `e9bd3a6`.
