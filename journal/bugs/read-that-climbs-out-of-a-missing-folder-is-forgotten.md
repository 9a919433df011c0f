# A look that climbs out of a missing folder is forgotten

**Showed.** A task looked for `/results/../exclude` while `/results` was missing. Publication made that folder, somebody made `/exclude`, and the job stayed up to date.

**Cause.** The kernel stops at the missing name, and never tells a filesystem the rest of the path. [All below that name counts](file-missed-beside-the-output-is-forgotten.md), but `..` can lead anywhere.

**Why no fix keeps both promises.** Take one job that runs `cat /results/x` and one that runs `cat /results/../exclude`. The kernel sends the worker the same requests for both, and both fail alike, so their records are equal.
When somebody makes `/exclude`, the second must be stale. Nothing that the first read has changed, so it must be up to date (J26). One record cannot give both verdicts.

The only safe rule is that any change anywhere outdates each job which missed or listed a name and then put a folder there. That is every job that calls `os.makedirs`, or lists the folder of its output, and on a cluster in use it would be stale as it publishes.
`a_name_behind_a_missing_one_counts_once_the_job_has_made_a_way_to_it` and the model of `sim --reads` forbid that.

The output is just what the job would have printed had `/exclude` come first, since `/results` was missing then too. Commands and libraries take no `..` in a path.

**That argument covers only what the kernel sends.** An independent test told the two calls apart by reading the blocked thread's system call and memory from `/proc`.
That takes the right to trace it and no cached answer, and has not been built.

**Ended in 0.8.0.** [A job is now judged by versions](../up-to-date-by-version.md). One that missed a name and then made it gets "cannot tell".

**Test.** `a_job_that_missed_a_folder_which_publication_makes_is_not_up_to_date`.

**Found by.** An independent test of jobs.
