# The mount wrote outside the buffers of a `readv` that overwrote its own vector

**Showed.** The file's bytes chose an address, and 1 MiB was written there.

**Cause.** The fix of [`read-into-a-mapping-is-lost`](read-into-a-mapping-is-lost.md) read the vector from the caller for each request of the call. The kernel reads it once.

**Fix.** The mount writes nothing unless the vector is as it was at the call's first request. Another thread that changes the vector before then would still mislead it.

**Test.** `mount::outdated_pages::a_read_fills_a_mapping_that_cannot_be_read_and_nothing_beyond_its_buffers`. The reproduction exits 0.

**Cost.** None.

**Attempt to break it.** None yet.

**Found by.** An independent tester of the mount's fixes.
