# A paused mount loses the bytes of open files that have gone (open)

**Showed.** After a pause of 30 s, reads of a removed scratch file and of a replaced file gave `ESTALE`.

**Cause.** Only a transaction in the mount's session keeps such a version, and that ends after 20 s of silence.

**Fixed in part.** As soon as a mount knows that an open version has been removed, replaced or rewritten, it copies that to `$TMPDIR` in the background (`local_copies.rs`). It does the same for files of up to 4 MiB that stay open for reading. It reads a copy only where it would have said `ESTALE`.

**Cost.** Up to 4 GiB of `$TMPDIR` in 256 files, and one more read of each. No call waits for a copy.

**Why the rest is open.** A larger file can be replaced during the pause. The cluster cannot tell a paused mount from a dead one, and is promised to end a dead one's transactions after 20 s and to free its blocks. So only a whole copy at every `open` would do, and files can be larger than the mount's disk.
A longer life for readers' pins would move the bound. It was not built, since a pin keeps everybody's deleted files, and each killed mount would then hold that room.

**Test.** `mount::open_files::open_files_that_are_removed_or_replaced_outlast_a_pause_of_their_mount`, and `bugs/open/paused-mount-loses-open-files-bytes` for the rest.

**Found by.** An independent test of the mount.
