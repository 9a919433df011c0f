# A deletion whose body had the wrong hash got `InternalError`

**Showed.** After that error a client must fear that its request was done.

**Cause.** `s3s` reports any fault of an XML body so.

**Fix.** The gateway checks the hash of a POST itself.

**Cost.** The XML is hashed twice.

**Test.** `test_a_body_that_is_cut_short_or_has_the_wrong_checksum` in `verify/gateway`, whose new case failed before.

**Found by.** A review of the gateway.
