# A presigned copy emptied its destination

**Showed.** Amazon's SDK for JavaScript moves `x-amz-` headers into the URL. We passed over them: a copy became an empty PUT, and checksums and metadata were dropped.

**Cause.** Only headers were read.

**Fix.** Such a parameter counts as its header, or is refused if it would choose the operation. Version 2 does not sign its query, so there it is refused unless the header says the same. The CRC of no bytes, which that SDK adds to every presigned PUT, counts as no checksum.

**Cost.** Presigned copies by that SDK are refused.

**Test.** `test_a_presigned_urls_parameters_count_as_headers` in `verify/gateway`, which failed before.

**Found by.** An independent test of the gateway.
