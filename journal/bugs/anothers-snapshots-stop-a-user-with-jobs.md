# Another's snapshots stopped a user who had jobs waiting

**Showed.** A user with jobs on a file of 2 bytes was refused for overwritten bytes that only another user's snapshots kept.

**Cause.** [The count](snapshots-fill-the-disks-past-a-quota.md) took a job's narrowed pin to keep every file.

**Fix.** It asks each pin whether it needs the row, as pruning does.

**Test.** `a_jobs_pin_counts_against_its_user_only_for_the_files_that_it_keeps`.

**Found by.** An independent test of the fixes to the namenodes.
