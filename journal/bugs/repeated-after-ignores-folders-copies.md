# A job that named another twice in `after` ignored its folder's copies

**Showed.** With `after = ["first", "first"]` the output got 3 copies in a folder of 4.

**Cause.** [What it inherits](queued-job-ignores-folders-group-and-copies.md) is worked out again only when one entry is left to wait for, and both go at once.

**Fix.** It is worked out when all entries that are left mean one job.

**Test.** `a_job_that_names_another_twice_still_takes_the_copies_of_its_folder`.

**Cost.** None.

**Attempt to break it.** An independent tester named one job three times in `after`, and the output had the folder's four copies. Nothing was found.

**Found by.** An independent tester of recent fixes.
