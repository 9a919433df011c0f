# A mode that changed while a job ran could leave it up to date

**Showed.** Another user changed a mode or an extended attribute after a task had seen it. The job stayed up to date if the file was newer than its snapshot, or if the job had moved it, appended to it, or made a name in it.

**Cause.** [No task recorded attributes](new-mode-leaves-job-up-to-date.md). They were compared by path with the job's snapshot, and any greater change of the job's own passed for one of attributes.

**Fix.** From format 6 a task's record has a digest of the attributes that it found and left, for each file or folder that it looked at or changed. If only the job has changed them, all values but the first are its own, and so is the last.
What the snapshot lacks at a path is looked for by its inode.

**Test.** `a_mode_that_changes_after_a_task_saw_it_counts_whatever_the_job_did_to_that_file`.

**Cost.** About 35 bytes more for each such file in a task's record. A job can be stale at once if one task sets a file's mode while another sets its extended attributes.

**Found by.** An independent test of jobs and batch scripts.
