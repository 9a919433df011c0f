# A job that named another twice in `after` ignored its folder's copies

**Showed.** With `after = ["first", "first"]` the output got 3 copies in a folder of 4.

**Cause.** [What it inherits](queued-job-ignores-folders-group-and-copies.md) is worked out again only when one entry is left to wait for, and both go at once.

**Fix.** Open. Comparing the entries' ids should mend it.

**Test.** `bugs/open/repeated-after-ignores-folders-copies` is expected to fail.

**Cost.** None.

**Attempt to break it.** None yet.

**Found by.** An independent tester of recent fixes.
