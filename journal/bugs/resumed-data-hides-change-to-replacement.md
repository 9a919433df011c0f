# A resumed job's `data` hides some changes to what the job put in another thing's place

**Showed.** A job renamed a file onto another, and somebody then set its mode. Or it replaced a link, and somebody rewrote a file below the new one.
The resumed task saw the old file, where it should have failed.

**Cause.** No record has the mode with which the job left its file. And the kernel follows the old link, so `data` never learns the rest of the path.

**Open.** What is shown is right for a tree in which the job had not run. Failing every look at a replaced file or link would keep the promise, but stop ordinary jobs from resuming.

**Found by.** [An independent tester](../reviews/locks-rollbacks-reads.md).
