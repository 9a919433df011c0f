# A store to a grown file was lost

**Showed.** `msync` and `close` succeeded, in 3 of 20 tries with nothing saved.

**Cause.** The store lay beyond the size that the kernel knew.

**Fix.** A `READ` of a node that has moved on is answered only once the kernel has the new size. A watch also moves the node unasked.

**Cost.** Such a read waits for a visit of the door.

**Test.** `mount::like_a_disk::a_mapping_that_shows_a_new_versions_bytes_has_its_size`, which failed before.

**Found by.** An independent test of the mount.
