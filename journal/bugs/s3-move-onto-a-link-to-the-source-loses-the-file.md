# A move onto a link to its source destroyed the only copy

**Showed.** `aws s3 mv v2.bam final.bam` left neither. With `current -> run42`, a recursive move lost every file.

**Cause.** The copy found the same inode and wrote nothing. The client then deleted the source.

**Fix.** As for [a PUT to a link](s3-put-to-a-linked-key-overwrites-another-object.md).

**Cost.** None more.

**Test.** `test_a_call_changes_its_own_key_and_no_other`, `test_no_write_goes_through_a_link_to_a_folder` in `verify/gateway`, which failed before.

**Found by.** An independent test of the gateway.
