# Deleting one S3 key deletes another that is a symbolic link to it (open)

**Showed.** To delete one key deletes another, if that is a symbolic link to it. No S3 client can see that it is. S3 lists `v1.bam` and `latest.bam`. A user fetches both, removes the seeming duplicate `v1.bam`, and runs `aws s3 sync --delete` back. It exits 0, and the bucket has neither. Likewise `rclone move` of the folder exits 0 without the link's key, if its target went first. 0.8.0 has this too.

**Cause.** `delete_within` in crates/access/gateway/src/s3/delete.rs removes the file, and nothing records which links lead to it.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/s3-sync-deletes-the-bytes-of-a-key-that-it-keeps), which is expected to fail.

**Found by.** An independent test of the gateway's fixes.
