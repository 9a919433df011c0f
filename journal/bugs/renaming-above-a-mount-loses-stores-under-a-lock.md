# A mount that was moved or detached lost stores under a lock

**Showed.** After a rename above the mount point, or `umount -l`, an unlock succeeded without committing.

**Cause.** The door knew only the first path, and a failed visit was taken for nothing to collect.

**Fix.** The door looks the mount up by its device, or else goes through a program's descriptor in `/proc`. A visit that still fails makes its unlock or flush fail, and seals nothing.

**Cost.** Visits to a detached mount are slower.

**Test.** `mount::losses::an_unlock_commits_stores_on_a_mount_that_has_been_detached`.

**Found by.** An independent test of the mount.
