# A job from before format 5 is stale once another has published beside it (open)

**Showed.** Two jobs of format 4 published in `/out`, which the first one's publication had made. After an upgrade was finalized the first was stale. 0.6.0 calls it up to date.

**Cause.** [Such a record](old-incomplete-record-stays-up-to-date.md) does not say whether a task missed a name in `/out`, so any new name there counts.
That fix made `/out` beforehand in `a_first_site_path_outdates_only_the_jobs_that_met_a_link_which_it_redirects`, which hid this.

**Fix.** The records of a job that missed `/out/second` and of one that did not are equal, so one of them is misjudged. Undoing the fix would trade one rerun for a wrong "up to date", which is worse, so it stays.

**Ended in 0.8.0.** [A job is now judged by versions](../up-to-date-by-version.md). This is not mended: the promise is narrower, and every older record of reads gets "cannot tell".

**Test.** `a_record_of_reads_from_an_older_format_proves_nothing_but_still_lets_its_job_resume`.

**Still open.** A narrower promise is no fix: nobody else has changed anything, and the job must be run again. [A script](../../bugs/open/old-job-is-stale-beside-a-newer-output) shows it.

**Found by.** An independent test of the fixes to jobs and batch scripts.
