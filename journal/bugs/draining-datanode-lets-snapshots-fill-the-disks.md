# A drained datanode that still runs lifts the bound on a user's snapshots (open)

**Showed.** A datanode that was larger than the rest was drained, and left running. A user with a quota of 16 MiB filled the others through his snapshots, and nobody could write.

**Cause.** The bound counts the room of every datanode that reports, whether or not it takes copies. By reading, one in maintenance counts too.

**Fix.** None has been tried. Only the room of those that take copies should count.

**Test.** [A script](../../bugs/open/draining-datanode-lets-snapshots-fill-the-disks).

**Found by.** An independent test of the fixes to snapshots' room.
