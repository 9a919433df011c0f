# A presigned PUT with a content type was refused

**Showed.** boto3's was.

**Cause.** It repeats that header in the query.

**Fix.** A repeated one passes.

**Test.** `test_a_presigned_put_of_version_2_may_state_its_type_and_its_md5` in `verify/gateway`, which failed before.

**Found by.** [An independent test of the gateway's fixes](../gateway-rules.md#what-an-independent-test-then-found).
