# Amazon's SDK for Java could not store a Content-Encoding

**Showed.** It got `duplicate header`.

**Cause.** It sends that list on two lines, which `s3s` refuses.

**Fix.** Repeated lines of any header are joined first, as the signature has them.

**Cost.** None.

**Test.** `test_a_header_on_several_lines_is_one_list` in `verify/gateway`, which failed before.

**Found by.** An independent test of the gateway.
