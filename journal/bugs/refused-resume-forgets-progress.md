# After a refusal to resume it, a job with reduces showed no finished task

**Showed.** Its status said 0 of 1 tasks and no attempts. The refusal told its user to resume "the first job that failed", though there was no other,
and its work was kept for a further 7 days. The work itself was safe.

**Cause.** A job that ends before it is planned keeps its former counts, and was known by having no tasks. But `setup` and reduces are counted before that.

**Fix.** It is also known by having no attempts, where it had some before.

**Test.** `a_refusal_to_resume_leaves_a_job_with_reduces_as_far_as_it_was` failed without the fix.

**Cost.** None.

**Attempt to break it.** [A second independent review](../reviews/late-fixes.md) only read it, and found nothing.

**Found by.** An independent review; see [staleness-fixes](../reviews/staleness-fixes.md).
