# A resumed job read the old bytes of a file that both it and others had changed

**Showed.** A finished task had appended to, replaced or removed `/ref`. The user mended `/ref` and resumed. The other tasks read the first bytes through `data`, and the job published. After `--accept /ref` it was also called up to date.

**Cause.** `data` read whatever the job had written at the first snapshot, which lacks the changes of others too.

**Fix.** A name that others have given to something else, or removed, is shown as it is now. A file that both have written to fails the task that looks at it.

**Test.** `hiding_the_jobs_own_change_never_hides_what_others_did_afterwards`, and the simulator's model.

**Found by.** An independent review; see [jobs](../reviews/jobs.md).
