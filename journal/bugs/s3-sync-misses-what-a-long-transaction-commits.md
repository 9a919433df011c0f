# An S3 mirror misses what a long transaction commits (open)

**Showed.** A key's LastModified is when its transaction BEGAN, if the file is new or its folder was moved. A mirror that is synced meanwhile stays stale for good. A script under `pactfs run` replaces sample sheets by others of the same size: by `rm` and `put`, by `cp`, and by moving a folder into place. While it runs, `aws s3 sync` mirrors the old sheets. The script commits. Every later sync exits 0 and leaves the old sheets in the mirror. Plain use.

**Cause.** `Transaction::now_ns` is set at the beginning. `note_moved` in crates/meta/namespace/src/transaction/objects.rs stores that, and a new file or link has it as `created_ns`, which is its ctime. Only a file that existed gets the time of the commit.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/s3-sync-misses-what-a-long-transaction-commits), which is expected to fail.

**Found by.** An independent test of the gateway's fixes.
