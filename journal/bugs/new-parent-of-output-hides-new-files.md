# A job was up to date though a fresh run would read new files in a folder that it had made

**Showed.** A task read `/proj/*/*.vcf`, and the job published `/proj/batch2/joint`. A sample was then stored in `/proj/batch2`, and `job run` said that nothing need run. It was the same if a task made that folder.

**Cause.** A listing allowed for the job's own new name, but nothing watched what came to be below it.

**Fix.** If a job, or its publication, puts a folder or a link in a folder that a task has listed, all that is in it counts as seen.

**Test.** `what_others_put_in_a_folder_that_a_job_has_added_to_one_that_it_listed_makes_it_stale` has four cases, and each failed without the fix. The reproduction now exits 0.

**Cost.** A listing does not tell whether a glob would go further down. So such a job is stale, and may not be resumed, also where it would not: for instance once another job has published beside it in that new folder. A large tree that is moved or linked there counts towards the size of its record.

**Attempt to break it.** An independent tester ran 18 jobs that add folders or links to what they have listed, by publication, `mv`, `cp`, `ln` and `mkdir`; each was stale after a later addition, where the old program missed 16. But a job that adds a link to its own output, or to a folder above it, is now stale as soon as it has published ([link-to-output-makes-job-stale](link-to-output-makes-job-stale.md), new with this fix).

**Found by.** An independent tester of jobs.
