# All racing conditional deletions won

**Showed.** Four DELETEs with one `If-Match` all got 204.

**Cause.** An absent object passed any condition.

**Fix.** It fails every condition. So does a folder under a file's key.

**Cost.** Ceph's tests expect 204 there. Our guide promises one winner.

**Test.** `test_a_conditional_deletion_of_what_is_gone_loses` in `verify/gateway`, which failed before.

**Found by.** An independent test of the gateway.
