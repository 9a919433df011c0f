# A failed job lost a file that a task had renamed through a link and then moved into its outputs

**Showed.** An independent review of [an earlier fix](renamed-then-moved-file-is-lost.md) went round it so.

**Cause.** The worker followed renames by how their paths were spelt, and resolved no links.

**Fix.** That is gone. The namenode [keeps what a task removes](file-moved-in-two-steps-is-lost.md), by its inode.

**Test.** It is the second route of `a_job_that_fails_keeps_what_its_task_moved_by_any_route`, which failed without the fix, at its first. The reproduction asked for the
file in its old folder, and so still exited 1. Made to search for the bytes in `/` and `/.pactfs/removed`, it exits 0, and 1 on `4b73d99`.

**Cost.** That of the fix above.

**Attempt to break it.** [An independent review](../reviews/jobs-fixes.md#keeping-what-tasks-remove) ran the reproduction again, and attacked [the fix that it shares](file-moved-in-two-steps-is-lost.md).

**Found by.** An independent review; see [jobs-fixes](../reviews/jobs-fixes.md).
