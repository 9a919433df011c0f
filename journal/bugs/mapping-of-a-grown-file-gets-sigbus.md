# A mapping of a grown file got `SIGBUS`

**Showed.** A program read a new header through its mapping, and died at the page that this named.

**Cause.** The header's `READ` was answered before the kernel had the new size.

**Fix.** A `READ` of a node that has moved on is answered only once the kernel has the new size. A watch also moves the node unasked.

**Cost.** Such a read waits for a visit of the door: about 10 ms if it covers the last page.

**Test.** `mount::like_a_disk::a_mapping_that_shows_a_new_versions_bytes_has_its_size`, which failed before.

**Found by.** An independent test of the mount.
