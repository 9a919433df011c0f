# A job from before format 5 is stale once another has published beside it (open)

**Showed.** Two jobs of format 4 published in `/out`, which the first one's publication had made. After an upgrade was finalized the first was stale. 0.6.0 calls it up to date.

**Cause.** [Such a record](old-incomplete-record-stays-up-to-date.md) does not say whether a task missed a name in `/out`, so any new name there counts.
That fix made `/out` beforehand in `a_first_site_path_outdates_only_the_jobs_that_met_a_link_which_it_redirects`, which hid this.

**Fix.** The records of a job that missed `/out/second` and of one that did not are equal, so one of them is misjudged. Undoing the fix would trade one rerun for a wrong "up to date", which is worse, so it stays.

**Test.** [A script](../../bugs/open/old-job-is-stale-beside-a-newer-output).

**Found by.** An independent test of the fixes to jobs and batch scripts.
