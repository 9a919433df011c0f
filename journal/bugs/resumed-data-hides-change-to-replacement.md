# A resumed job's `data` hides some changes to what the job put in another thing's place

**Showed.** A job renamed a file onto another, and somebody then set its mode. Or it replaced a link, and somebody rewrote a file below the new one.
The resumed task saw the old file, where it should have failed.

**Cause.** No record has the mode with which the job left its file. And the kernel follows the old link, so `data` never learns the rest of the path.

**Fix.** What is shown from an earlier snapshot is compared with what its path leads to now, and we no longer ask who made the difference. The task fails if the permissions differ, or if
an old link's path leads to another folder. Folders' permissions now count as files' do. So a job that repoints a link to a folder, and reads through it after resuming, needs `--again`.
Failing every look at anything replaced would have been simpler, but would stop ordinary jobs from resuming.

**Test.** `jobs/resumed_data.rs`: `nor_what_they_may_have_done_to_a_replacement`.

**Found by.** [An independent tester](../reviews/locks-rollbacks-reads.md).
