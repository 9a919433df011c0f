# A raced Snakemake rule failed for no known reason (open)

**Showed.** One of about 90 exited 1, and changed nothing. Its log was not kept.

**Cause.** Unknown.

**Fix.** None has been tried.

**Test.** None. 32 more runs of that case did not fail.

**Found by.** [An independent review](../reviews/members-and-isolation-0.8.0.md).
