# A sound resume is refused, or its job is stale at once (open)

**Showed.** A missing sample [cannot be added to a globbed folder](glob-bars-resume-with-added-sample.md) without `--accept`. Some resumed jobs [are stale as soon as they publish](resumed-job-is-stale-at-once.md). A skipped map cannot be brought back.

**Cause.** The filesystem sees a listing, and never the pattern that a task matched with it. Resuming compares paths, and staleness follows files.

**Why it is open.** Each errs on the safe side. No record can tell a harmless new name from one that a finished task would have read. No fix of the other cases has been tried.

**Test.** `bugs/open/sound-resume-is-refused-or-stale`.

**Found by.** An independent review.
