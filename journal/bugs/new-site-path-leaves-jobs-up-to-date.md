# A job stayed up to date though a new site path had cut the links that it read through

**Showed.** After `admin set-site-path /mnt`, a link to `/pactfs/ref` led nowhere, and `job run` said that nothing had to run.

**Cause.** The record of reads had the link and the file, but not the setting that joined them.

**Fix.** If a task has met any link, the record has the site path as it is when the job ends. It uses the existing look at a note, so no format changes.
If the job's snapshot has another, the job is stale at once.

That first fix left two wrong answers, and only documented them. A change that was undone before the job ended did not count, so the setting now counts its changes. A cluster's first site path
did not count either. Recording "none" would not have helped the records of earlier releases. So a record with no site path is compared with each link's present destination, and not with its text.

**Test.** `jobs/staleness.rs`: `a_new_site_path_outdates_only_the_jobs_that_met_a_link` and `a_site_path_that_is_set_while_a_job_runs_outdates_it_too`.

**Found by.** [An independent tester](../reviews/locks-rollbacks-reads.md).
