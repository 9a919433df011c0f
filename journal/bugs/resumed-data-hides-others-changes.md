# A resumed job's `data` hid what others had done

**Showed.** The user added a file to a folder that the job had made. The resumed job published without it, and was up to date. `data` also hid a `chmod`, if the job had set that file's mode before.

**Cause.** A name that the job had added was shown as missing, with no look below it. No record said which mode the job had left.

**Fix.** A lookup of such a folder fails if it holds anything of others'. A task that only lists its parent goes on, and the job is [stale](file-missed-beside-the-output-is-forgotten.md). A job that fails records the modes that it has set, and one that differs at resuming is shown as it is.

**Test.** `data_hides_neither_what_others_put_in_the_jobs_folder_nor_a_mode_that_they_set_again`.

**Cost.** Each resumed attempt that looks for such a folder lists all below it.

**Found by.** An independent test of jobs.
