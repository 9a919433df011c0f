# A file that had lost writes stayed barred after it was rewritten

**Showed.** After a refused rename another client rewrote the file. The refused process still got `EIO` at `open`, and `sync FILE` failed every time. No release had this.

**Cause.** The [bar on copying such a file](shutil-move-publishes-a-file-with-lost-writes.md) went by its inode.

**Fix.** It goes by the version that lacks the writes.

**Cost.** A file that another client has also written can be copied, mended or not.

**Test.** `mount::losses::a_file_that_has_lost_writes_can_be_read_and_synced_once_another_client_has_rewritten_it`.

**Found by.** An independent test of the mount.
