# A job that read through a link with `..` in its target was never up to date

**Showed.** An independent review of [an earlier fix](read-through-own-link-is-forgotten.md) met it. The message wrongly blamed the number of files.

**Cause.** A task's own links were followed by their spelling, and the record was given up where `..` came after a name, which might be a link too.

**Fix.** The worker follows a path name by name, as the namespace does, through committed links and the task's own. So it also finds a link that was
made by one path and used by another, and reads a relative target from where the link was moved to. Links, moves and copies beyond what can be kept
used to be dropped in silence, and now mark the record as incomplete.

**Test.** The routes `dots`, `climbing`, `aliased` and `carried` of `a_job_that_reads_and_writes_through_links_is_stale_only_for_what_others_do`.
Without the fix that test failed at an earlier route. The script now exits 0.

**Cost.** That of [resolving paths](own-write-through-link-makes-job-stale.md).

**Attempt to break it.** [An independent review](../reviews/staleness-fixes.md) ran the script again, and random jobs whose links had `..` before and after
a name. It found no fault in following those.

**Found by.** An independent review.
