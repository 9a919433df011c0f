# An object kept the headers of its old bytes

**Showed.** After an edit that kept size and time, rclone was still given the old MD5.

**Cause.** Headers were matched to bytes by size and time alone, so that copies keep them.

**Fix.** A commit that changes the bytes which the headers name removes them. [Why there](../gateway-rules.md#headers).

**Cost.** The sequencer looks up one more row for each older file whose bytes a commit changes. Headers that were stale before the upgrade stay so.

**Test.** `test_metadata_goes_with_the_bytes_though_size_and_time_stay` in `verify/gateway`, which failed before.

**Found by.** An independent test of the gateway.
