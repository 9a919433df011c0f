# A job with `replace = true` destroyed what its tasks had put at its output's path

**Showed.** Tasks moved raw files to the output's own path, where `$PACTFS_OUT` was meant. The job published an empty folder over them, and exited 0. Results that tasks wrote there went the same way.

**Cause.** Publication removes whatever is there. A move is no removal, so nothing had been kept.

**Fix.** The commit of such a job's task is refused if it has put or written anything but a new folder at or below that path. The namenode judges that by inode, so links and mounts make no difference.
Tasks may still read the old output, and remove or move things out of it.

**Test.** `a_job_that_replaces_its_output_destroys_nothing_that_its_tasks_put_there` failed without the fix. `crates/meta/namespace/tests/namespace/lasting.rs` has more routes.

**Cost.** The protocol has one more operation, `ExpectLasting`, in each task's commit. A task can no longer leave scratch files in an output that is to be replaced.

**Attempt to break it.** An independent review ran every example twice, and a job that copies its old output, reads it through a link and opens it for writing on a mount. None was refused.
It found [a way round](moved-folder-brings-files-under-replaced-output.md), and [a cost that a hostile client could impose](unpaid-steps-hold-the-coordinator.md).

**Found by.** Not recorded. It was met while other bugs were being fixed.
