# A store through a mapping can replace a time that was set after it

**Showed.** A program stored through a mapping, called `futimens`, and unmapped. The file had the present time, where a disk keeps the one that was set.

**Cause.** The page reaches the mount only later, and its commit sets the time.

**Fix.** None in the code. POSIX lets a mapping that is not synced mark the time at any moment after a store. mount.md now says to call `msync` first.

**Test.** None.

**Cost.** None.

**Attempt to break it.** An independent tester only read this change.

**Found by.** An independent tester of the mount's fixes.
