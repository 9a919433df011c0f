# A link gave rclone no file with a colon in its name

**Showed.** rclone passed over it.

**Cause.** It asks for `./NAME`.

**Fix.** That HEAD succeeds.

**Test.** `test_rclone_gets_all_of_a_link_or_fails` in `verify/gateway`, which failed before.

**Found by.** [An independent test of the gateway's fixes](../gateway-rules.md#what-an-independent-test-then-found).
