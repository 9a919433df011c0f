# A job that has read two versions of a file is called up to date, if its tasks moved it before and after the change

**Showed.** It is open, and is what [an earlier fix](later-move-hides-anothers-change.md) left. `setup` moved a file and read it, somebody else overwrote it, a map moved it on, and a reduce read it.

**Cause.** Meddling is known by two versions at one path. Where a task has put something, any version that was also seen elsewhere passes for what it brought.

**Fix.** None has been tried. Two versions of one inode, neither of them the job's, would show an overwriting wherever they were seen. To show a replacement too, a task's record must say which file it
left at each path.

**Test.** `bugs/open/twice-moved-file-hides-anothers-change`.

**Cost.** None.

**Attempt to break it.** None yet.
