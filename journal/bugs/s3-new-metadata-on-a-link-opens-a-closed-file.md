# New metadata on a link opened a closed file

**Showed.** New metadata on a link into a closed folder opened the file to all.

**Cause.** The new file took the old one's mode, and the folders on the way had been its only guard.

**Fix.** They narrow its mode.

**Test.** `test_what_replaces_a_link_into_a_closed_folder_is_closed` in `verify/gateway`, which failed before.

**Found by.** [An independent test of the gateway's fixes](../gateway-rules.md#what-an-independent-test-then-found).
