# Python's `shutil.move` put a file with lost writes in place (open)

**Showed.** `bzip2` passed a quota and exited 0. `sync` succeeded, and `shutil.move` replaced a good result by the empty file.

**Cause.** Only the rename was refused, which that library takes as its cue to copy. An `fsync` knew only of its own node's loss.

**Fixed in part.** The process whose rename or link was refused cannot open the file read-only, until that has been emptied or renamed. An `fsync` of a read-only descriptor reports any loss that is still untold (`losses.rs`). Both apply only to the version that the lost writes were to follow.

**Cost.** To look at such a file, that process must use another.

**Why the rest is open.** At first both applied to every version, which [barred a file that had been mended](mended-file-stays-unreadable.md). The mount does not know whether another client's version has mended it.

**Test.** `mount::losses::a_file_that_has_lost_writes_is_not_synced_or_put_in_place_by_a_copy`, and `bugs/open/shutil-move-publishes-a-file-with-lost-writes` for the rest.

**Found by.** An independent test of the clients.
