# What a task left in `/dev/shm` outlived its job

**Showed.** A task wrote a file in `/dev/shm`. After the job had ended, the file still took its worker's memory.

**Cause.** All tasks share the machine's `/dev/shm`, and nothing removed what they left there.

**Fix.** A worker holds a shared lock on an account's entry in the machine's table while it has a job or a process of that account. Whoever lets go last removes
what the account owns directly in `/dev/shm`, `/dev/mqueue`, `/run/lock` and `/tmp`, and the System V objects that it made. A worker does the same for all its idle
accounts as it starts. A private `/dev/shm` for each task would have hidden a site's index, and needs the right to mount.

**Test.** `what_an_account_leaves_goes_with_its_last_job_on_the_machine` and `what_a_killed_worker_leaves_goes_when_it_starts_again`, in
`crates/app/cli/tests/program/jobs/accounts.rs`. Both failed without the fix. The reproduction then exited 0. POSIX queues were not tested, since the machine had no `/dev/mqueue`.

**Cost.** A job can no longer leave anything in `/tmp` for a later one. Those folders are listed at the end of each job. Nothing is removed without accounts, nor
within a folder that a site has opened to all, nor while the user has any job on the machine.

**Attempt to break it.** An independent review reran the reproduction, which passed. It left links, bind mounts and a very deep tree, and had a process of the account swap folders with links
through 60 jobs. Nothing outside was touched. It found that [others' folders within the account's were removed](tidying-removes-others-folders.md), and that [a hung mount stopped all removal](hung-mount-stops-tidying.md).

**Found by.** The independent reviews of `e9bd3a6`, which left no script for it.
