# A child read old bytes under its `fcntl` lock

**Showed.** A forked child locked a counter and read it by an inherited descriptor. It undid the last holder's addition.

**Cause.** A lock covered only the open files that its process had opened itself.

**Fix.** If an ancestor, or a process that has exited, has the file open, the door asks for a stat through each of the locker's descriptors in `/proc`, and so learns their nodes. Where the locker has more open files than it has opened, those others are covered.

**Cost.** Such a lock scans its process's descriptors. Two open files of the parent, with one version and one mode, cannot be told apart, so both are covered if the child has either.

**Test.** `mount::under_locks::a_childs_lock_covers_the_readers_that_it_has_inherited_and_no_others`.

**Found by.** An independent test of the mount.
