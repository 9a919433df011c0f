# A link gave rclone no symbolic link into a closed folder

**Showed.** rclone passed over it.

**Cause.** The HEAD followed the symbolic link.

**Fix.** That HEAD succeeds, so the GET is refused and rclone fails.

**Test.** `test_rclone_gets_all_of_a_link_or_fails` in `verify/gateway`, which failed before.

**Found by.** [An independent test of the gateway's fixes](../gateway-rules.md#what-an-independent-test-then-found).
