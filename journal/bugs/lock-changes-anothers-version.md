# A lock moves a reader that takes none on to a newer version (open)

**Showed.** A program read half of a file, another mount rewrote it, and a second program on the reader's mount took a lock on it. The reader's second half was of the new version.

**Cause.** Whoever takes a lock must see the newest version, so its node is reloaded. Descriptors of one version share that node and its pages.

**Fix.** None. [The mount's entry](../versioned-mount.md#what-the-tests-found) says what was considered.

**Test.** `bugs/open/lock-changes-anothers-version`.

**Found by.** An independent tester of the new mount.
