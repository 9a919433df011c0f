# A `read` into a mapping that may only be written failed with `EFAULT`

**Showed.** It did so while any file of the mount was mapped for writing.

**Cause.** The fix of [`read-into-a-mapping-is-lost`](read-into-a-mapping-is-lost.md) reads back what it has written.

**Fix.** What cannot be read back is not checked. So such a page is still lost if it is dropped within that one write.

**Test.** `mount::outdated_pages::a_read_fills_a_mapping_that_cannot_be_read_and_nothing_beyond_its_buffers`. The reproduction exits 0.

**Cost.** None.

**Attempt to break it.** An independent tester made about 490 calls of `read` and `readv`, of up to 3 MiB, into seven kinds of memory, write-only mappings among them. All had the right bytes, and the rest of each mapping was untouched.

**Found by.** An independent tester of the mount's fixes.
