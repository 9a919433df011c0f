# An overwrite dropped a large or linked file's extended attributes

**Showed.** They were gone after an upload over a hard link, or of over 8 GiB.

**Cause.** The file that replaces it was not given them.

**Fix.** They are kept.

**Test.** `test_what_replaces_a_link_keeps_its_extended_attributes` in `verify/gateway`, which failed before.

**Found by.** [An independent test of the gateway's fixes](../gateway-rules.md#what-an-independent-test-then-found).
