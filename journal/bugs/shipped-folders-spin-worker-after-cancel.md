# A job that shipped many deep folders kept its worker busy long after it was cancelled

**Showed.** Making a working folder for 60,000 folders took minutes, outside the job's `timeout`.

**Cause.** Each folder was searched for in a list of all the others, and their number had no bound.

**Fix.** The folders are worked out once for each job, in a set. A job may ship 20,000 files and folders, which the client checks and the worker
checks again.

**Test.** `a_job_that_ships_too_many_folders_is_refused`. It failed without the fix, and the reproduction now exits 0.

**Cost.** A larger tree must be packed with `tar`. Making a working folder still cannot be interrupted, but is now bounded.

**Attempt to break it.** An independent review only reran the reproduction, which exited 0.

**Found by.** The independent reviews of `e9bd3a6`.
