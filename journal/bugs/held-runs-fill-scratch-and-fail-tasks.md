# Maps' output filled the scratch disks, and tasks were blamed

**Showed.** Workers kept maps' output until a tenth of each disk was free. Tasks that needed a fifth failed for good, another user's too.

**Cause.** Nothing ever took that room back before the job ended.

**Fix.** An attempt that meets a full disk has its worker's runs saved to the filesystem and their files removed, and is not blamed if any gave way. New runs then leave half of the disk more, until the worker has no job that shuffles. Leaving that much from the start would have sent all large shuffles through the filesystem wherever a disk is half full.

**Cost.** The first such attempt is still lost. A full disk under a batch script does not make runs give way. Runs that a quota refuses stay where they are.

**Test.** `maps_output_leaves_the_scratch_disk_when_a_task_finds_that_full`, which failed before.

**Found by.** An independent test of jobs.
