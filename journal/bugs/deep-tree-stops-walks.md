# `mv` could nest a tree so deep that no walk reached its bottom

**Showed.** A user moved one tree, some 2,400 bytes of path deep, to the bottom of another. `du /` then failed, as did `ls -R` and `get -r`,
and with that an administrator's backup.

**Cause.** A path's length is limited, a rename does not look at what lies below the folder that it moves, and walks went by whole paths.

**Fix.** A walk that runs out of path has its transaction hold the folder, as a descriptor would, and goes on from there. Such a path serves
only to read, and follows no link. At a named snapshot the way to the folder is judged anew at each use. `get -r` makes its copy from one
local descriptor, so no local path limits it either. To refuse the rename instead would have needed a height for every folder, kept up by
each commit. `fsck`, upkeep, `cp -r` and `rm -r` go by inodes, and needed no change.

**Test.** `a_tree_that_is_deeper_than_any_path_can_be_walked_fetched_and_removed` was seen to fail without the fix. It also runs those four.
The reproduction now exits 0.
On a tree of 20,000 levels each walk took one or two minutes in a debug build. A job whose input takes that tree in was refused, and the
refusal now says where.

**Cost.** A new operation, `HoldFolder`. Whatever names a file by its whole path still fails with an error on what lies deeper than 4,096
bytes: a job's input, Python's walks, and a mount. The README's limits say so.

**Attempt to break it.** An independent review reran the reproduction, and killed the coordinator during a `du` of 3,926 levels, which still
gave the right answer. The rest it only read. Holding a folder takes the rights that `stat` does, each folder from there on must be
searchable, holds are charged to their user's memory and replayed after a failover, and nothing can be changed through one. It found no
hole. `ls -R` keeps whole paths, so its own memory grows with the square of the depth.

**Found by.** The independent reviews of `e9bd3a6`, which left no script for it.
