# A job that had read two versions of a file was called up to date, because its tasks moved it before and after the change

**Showed.** `setup` moved a file and read it, somebody else overwrote it, a map moved it on, and a reduce read it. It is what [an earlier fix](later-move-hides-anothers-change.md) left.

**Cause.** Meddling was known by two versions at one path. Where a task had put something, any version that was also seen elsewhere passed for what it brought.

**Fix.** Two versions of one inode, neither of them the job's, count wherever they were seen. And a task looks at whatever it moves or links, so another's version that is first seen
where an earlier task has put something was not brought by the job. It counts too, unless the job's pin has it there, which is what `data` shows.
[Some replacements](moved-folder-hides-anothers-replacement.md) were still missed.

**Test.** `nor_by_tasks_that_move_it_both_before_and_after` failed without the fix. The reproduction exits 0 with it.

**Cost.** No format changes. Settling asks the pin about each such version.

**Attempt to break it.** An independent one did: a removal between two moves of the folder was missed, and so was a replacement by a link to a file that the job had read elsewhere. The logic has been replaced, and this test still passes. Before that, of 400 random jobs, none of the 137 that nobody else disturbed was called stale. Two were called up to date though a fresh run would read otherwise, and neither moved anything.
In one, a task removed another's folder without looking. In the other, a path that the job had only written became a link after it ended.

**Found by.** An independent review; see [late-fixes](../reviews/late-fixes.md).
