# A lock moves a reader that takes none on to a newer version

**Showed.** A program read half of a file, another mount rewrote it, and a second program on the reader's mount took a lock on it. The reader's second half was of the new version.

**Cause.** Whoever takes a lock must see the newest version, so its node is reloaded. Descriptors of one version share that node and its pages.

**Fix.** Such a reader holds its version, and the lock waits or is refused. [The entry on that](../locks-and-readers.md) says what else was considered.

**Test.** `mount::locks::a_reader_that_takes_no_lock_keeps_its_version_and_the_lock_waits`, and the four after it.

**Found by.** An independent tester of the new mount.
