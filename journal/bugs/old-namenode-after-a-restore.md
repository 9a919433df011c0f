# After a restore, one namenode on its old disk stops a cold start (open)

**Showed.** After `admin restore` the cluster was stopped, and one namenode was given its folder from before. With all running there was no coordinator, and `status` said that they held different filesystems. On an empty folder it joined at once.
By reading, a retired namenode that still runs would also [give the others its old list](../changing-namenodes.md#not-done). That was not tried.

**Cause.** A cold start needs every namenode, and none joins another's filesystem.

**Fix.** None has been tried. Waiting is the safe side, since the old disk may have commits that the backup lacks.

**Test.** [A script](../../bugs/open/old-namenode-after-a-restore).

**Found by.** [A review](../reviews/going-back.md).
