# A failed job destroyed older files that its tasks had moved into its output

**Showed.** Tasks ran `pactfs mv` from their input to `$PACTFS_OUT`, and committed one by one. The job then failed or was cancelled, and the files
were nowhere.

**Cause.** Retiring a job, discarding its kept work and `--again` all remove the job's folder, whatever is in it.

**Fix.** The namenode refuses to move anything from outside into a job's folder unless that very transaction made it, and all that it holds. The error
is a denial and never `EXDEV`, so `mv` in a mount stops too. Moves within the folder are as before.

**Test.** `a_job_that_fails_takes_no_older_file_with_it` moves a file, a tree, and a new tree that holds an old file. It failed without the fix, and
the reproduction now exits 0.

**Cost.** A job can no longer move its input into its output: it must copy it, which shares the blocks. A task that itself removes a file after
copying it still removes it at its own commit.

**Attempt to break it.** An independent review still lost a file [through Python's `shutil.move`](refused-move-becomes-removal.md), and [through `mv`
to the working folder](move-to-working-folder-loses-file.md). Both are fixed.

**Found by.** The independent reviews of `e9bd3a6`.
