# `job logs` shows both a map and its duplicate as committed

**Showed.** A slow map's worker was restarted, and its duplicate finished while its commit waited for the namenodes. No worker was lost and nothing was recomputed. The output was right, and was the first attempt's.
But `job logs` showed both attempts as `committed`. 0.6.0 does so too.

**Cause.** A map on a retiring executor saves its run, and cannot be stopped once that commit is under way. Its duplicate only holds its run, and is called `committed` when it is reported.
The saved run then takes its place, and `outcome_of` calls that `committed` too. The duplicate's line stays as it was, as [when a job falls back](job-logs-calls-revoked-attempts-committed.md).

**Fix.** [The same](job-logs-calls-revoked-attempts-committed.md): before the job publishes, the duplicate is shown as `superseded`.

**Test.** `a_saved_run_takes_the_place_of_its_duplicates`.

**Found by.** An independent check of jobs under faults.
