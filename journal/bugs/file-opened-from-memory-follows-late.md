# A small file that was opened from memory follows appends late (open)

**Showed.** A program opens a small file in a quiet folder and follows it. Another client appends a line. The reader finds the end where it was for up to a quarter of a second, and never gets the line if the file is removed or replaced in that time. With --no-leases it has the line in about 20 ms.

**Cause.** A file that is opened from memory (crates/access/mount/src/from_memory.rs) has no pin, and so no watch. Only Tree::keep_up (upkeep.rs) looks at it, every 250 ms. The recall of its folder's lease wakes nothing, and a read at the end does not ask the cache.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/file-opened-from-memory-follows-late), which is expected to fail.

**Found by.** An independent test of the mount.
