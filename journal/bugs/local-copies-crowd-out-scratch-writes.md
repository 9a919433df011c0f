# Copies of open files took the room of scratch files

**Showed.** With a `$TMPDIR` of 100 MiB and a removed input of 45 MiB, 90 MiB of writes to a nameless file got `ENOSPC`. With `$TMPDIR` on the mount itself, that copied into itself and did not stop. No release had this.

**Cause.** The copies that were to [outlast a pause](paused-mount-loses-open-files-bytes.md) never gave their room back.

**Fix.** They are removed, and that bug is wholly open again.

**Test.** `mount::open_files::files_that_are_only_read_take_no_room_on_the_mounts_own_disk`.

**Found by.** An independent test of the mount.
