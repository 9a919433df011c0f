# A PUT with no length emptied its object

**Showed.** `curl -X PUT URL`, with its data forgotten, got 200.

**Cause.** HTTP gives such a request an empty body.

**Fix.** A PUT or a part must have a length or chunks, as in S3.

**Cost.** None.

**Test.** `test_a_body_has_a_length_or_comes_in_chunks` in `verify/gateway`, which failed before.

**Found by.** A review of the gateway.
