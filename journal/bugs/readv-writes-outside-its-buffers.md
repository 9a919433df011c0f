# The mount wrote outside the buffers of a `readv` that overwrote its own vector

**Showed.** The file's bytes chose an address, and 1 MiB was written there.

**Cause.** The fix of [`read-into-a-mapping-is-lost`](read-into-a-mapping-is-lost.md) read the vector from the caller for each request of the call. The kernel reads it once.

**Fix.** The mount no longer writes for any call that has a vector. At first it only checked that the vector was as at the call's first request, but another thread could have changed it before then.

**Test.** `mount::outdated_pages::a_read_fills_a_mapping_that_cannot_be_read_and_nothing_beyond_its_buffers`. The reproduction exits 0.

**Cost.** What `readv` and `preadv` put in a mapping can be lost again.

**Attempt to break it.** An independent tester made about 490 calls of `read` and `readv`, of up to 3 MiB, into seven kinds of memory, write-only mappings among them. All had the right bytes, and the rest of each mapping was untouched.

**Found by.** An independent tester of the mount's fixes.
