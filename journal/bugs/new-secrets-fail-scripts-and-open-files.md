# New secrets failed scripts, and files that were open

**Showed.** After `node rewrite --new-secrets`, open files gave `EACCES`, also to new opens, and a script completed with a wrong count.

**Cause.** Handles and pins are signed with the old secret. Their refusal looked like one of rights, which is no trouble to a worker.

**Fix.** It is `ESTALE`, or `EIO` for a commit. So a script is requeued, and a new open goes by name. A descriptor from before stays unusable.

**Cost.** None.

**Test.** `mount::like_a_disk::a_file_that_was_open_before_the_cluster_got_new_secrets_can_be_opened_again`, which failed before.

**Found by.** An independent test of the mount.
