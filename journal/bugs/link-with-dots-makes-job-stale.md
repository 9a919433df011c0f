# A job that read through a link with `..` in its target is never up to date

**Showed.** An independent review of [an earlier fix](read-through-own-link-is-forgotten.md) met it. The message wrongly blames the number of files.

**Cause.** It seems that the record of reads is given up when such a path cannot be worked out from its spelling.

**Fix.** None was tried yet. It is open.

**Test.** `bugs/open/link-with-dots-makes-job-stale`, which is expected to fail.

**Cost.** None.

**Attempt to break it.** There is no fix to break.
