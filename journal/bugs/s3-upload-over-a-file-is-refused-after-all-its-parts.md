# An upload over a file was refused after all its parts

**Showed.** One over a hard link, or of over 8 GiB, was refused only at its completion.

**Cause.** Replacing a name takes the right to write its folder.

**Fix.** The first is refused at its start. The second needs no such right now.

**Test.** `test_an_upload_over_a_link_that_may_not_be_replaced_is_refused_at_its_start` in `verify/gateway`, which failed before.

**Found by.** [An independent test of the gateway's fixes](../gateway-rules.md#what-an-independent-test-then-found).
