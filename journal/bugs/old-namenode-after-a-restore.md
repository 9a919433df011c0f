# After a restore, one namenode on its old disk stops a cold start

**Showed.** After `admin restore` the cluster was stopped, and one namenode was given its folder from before. With all running there was no coordinator, and `status` said that they held different filesystems. On an empty folder it joined at once.
By reading, a retired namenode that still runs would also [give the others its old list](../changing-namenodes.md#not-done). That was not tried.

**Cause.** A cold start needs every namenode, and none joins another's filesystem.

**Fix.** Once the restore is finished, a namenode that answers a PROBE with an older filesystem is thereby declared lost: it has none of the new one's commits. Its folder is left alone, and `status` tells of it.
Until the finish the others still wait, since the old disk may be wanted. The retired namenode's list was not looked into.

**Test.** `the_old_disks_can_be_put_back_until_the_finish_and_are_never_mixed_in`.

**Cost.** Like any declaration, it needs every arbiter.

**Found by.** [A review](../reviews/going-back.md).
