# A load balancer's page made a backup "damaged"

**Showed.** One of two servers answered 200 with a maintenance page, and `verify` called a sound point damaged.

**Cause.** Any 200 passed for an object, and the label was read from the other server.

**Fix.** An answer is an object only if it has S3's headers and is no web page. Any other is waited out.

**Cost.** A server that sends neither an `ETag` nor a request id cannot be a target.

**Test.** `neither_a_page_nor_a_missing_bucket_passes_for_an_object`. It was not run on the old code, but the independent test's script failed before and passes now.

**Found by.** An independent test of the operator's tools.
