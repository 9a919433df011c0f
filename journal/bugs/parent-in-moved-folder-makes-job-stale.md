# A job is called stale if a parent that it makes is merged with a folder that it has only listed

**Showed.** One task lists `d`, which holds `s`. A second moves `d` to `f`, while a third makes `f/s/new` with its missing parents. The job is called stale.

**Cause.** The record knows `d` only by the sum of its names, so it takes `s` for a name that the job has added.

**Fix.** It is [a fixed bug](merged-parent-makes-job-stale.md) come back: the replay asked the job's snapshot, and the fold did not. Now the fold asks whether the task's own `s` ever came to exist.
If no task has found it and the present lacks it, it was merged, so the listing had its name. Others may have removed it instead, so the name must also be there, and no folder can satisfy both.
Asking the snapshot would need `d`'s old path, and a snapshot that a resumed job may not have. Trying each sum takes time that doubles with each parent.

**Test.** `a_missing_parent_may_be_merged_with_a_folder_that_is_known_only_from_a_listing`, with 30 more stories. One of those caught a first fix that did not look among what is kept.

**Found by.** An independent review; see [jobs](../reviews/jobs.md).
