# An undisturbed job was stale, if one task's missing parents were merged with a folder that another moved there

**Showed.** One of 30,000 random jobs. One task listed `d`. Then another moved it to `f` while a third wrote `f/s/new`, and `d/s` existed.

**Cause.** No task had seen `s` by name, so the scheduler took it for new, and counted it twice in the listing. Three of 100,000 further jobs showed that a name which one task freed and another took in the
same batch could be played in the wrong order.

**Fix.** The job's pin is asked whether such a parent was there. Names are freed before any is taken.

**Test.** `missing_parents_may_be_merged_with_a_listed_folder_that_is_moved_there`. It failed without the first fix, and the random jobs without the second.

**Cost.** None.

**Attempt to break it.** An independent review read it, and ran 40,000 undisturbed random jobs with one more batch of two tasks that move, write and remove trees. None was stale. No merge was tried on real processes.

**Found by.** An independent review; see [staleness-fixes](../reviews/staleness-fixes.md).
