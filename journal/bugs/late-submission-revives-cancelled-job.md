# A job that had been cancelled came back and published

**Showed.** Seed 287 of `scripts/simulate --jobs` waited in vain for a job that nobody followed. A user's submission had gone unanswered. They
submitted again, joined the job, and saw it cancelled. Two seconds later the first request arrived, found the name free to take, and made a new job.
The simulator's limit of 30 s was suspected at first. It was right: once all users have seen their jobs end, none should be running.

**Cause.** A request named a job only by its name. Its nonce was remembered only if it had made or resumed a job, and not if it had joined one or been
overtaken. A late `resume` likewise resumed a job that had failed since, and a late `cancel` ended the next job of that name.

**Fix.** A request that would replace, resume or cancel a job must give that job's id. Without it the scheduler only says what the id is, and the
client asks again. Nobody does so for a request that has been given up.

**Test.** The first three scripts in `sim/src/scripts/latecomers.rs` each failed without the fix. The simulator's check and its limit are unchanged.
The seed tells another story after any change to the code.

**Cost.** Three requests to the scheduler have one more field. Cancelling, resuming, and submitting a name that an ended job has, take one more
round trip, and the last sends its shipped files twice.

**Attempt to break it.** [A second independent review](../reviews/late-fixes.md) raced three submitters, a resumer, the owner's cancel and an administrator's on one name for a minute, while six schedulers were killed.
None of 753 commands looped or was wrongly refused. By reading it found that [a repeated cancellation ended a second job](repeated-cancellation-ends-next-job.md).

**Found by.** The simulator.
