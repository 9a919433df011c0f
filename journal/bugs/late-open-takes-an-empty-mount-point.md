# A slow disk that was unmounted as it opened left its mount point served

**Showed.** A disk's first read was slow, and the operator ran `umount -l`. When the read ended, the bare mount point was labelled as that disk, and took copies on the system's disk.

**Cause.** `open` read the label and then claimed the path, with no check that it still led to the same folder. By reading, the same held for a blank disk that was unmounted while its process waited for a coordinator.

**Fix.** A folder's device and inode are noted before anything in it is read. The folder that is claimed must have those, or nothing is written and it is looked at afresh.

**Test.** `a_disk_that_is_unmounted_as_it_is_opened_leaves_its_mount_point_alone`.

**Found by.** An independent test of the fixes to backups and disks.
