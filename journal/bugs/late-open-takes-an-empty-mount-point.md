# A slow disk that is unmounted as it opens leaves its mount point served (open)

**Showed.** A disk's first read was slow, and the operator ran `umount -l`. When the read ended, the bare mount point was labelled as that disk, and took copies on the system's disk.

**Cause.** `open` reads the label and then claims the path, with no check that it still leads to the same folder.

**Fix.** None has been tried. Holding the folder open from the first read would do.

**Test.** [A script](../../bugs/open/late-open-takes-an-empty-mount-point).

**Found by.** An independent test of the fixes to backups and disks.
