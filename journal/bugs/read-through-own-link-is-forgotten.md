# A job was called up to date though a file had changed that it read through a link of its own

**Showed.** A task made a link in `$PACTFS_OUT`, renamed it, and read a reference through it. The reference was replaced, and `job run` said that
nothing had changed.

**Cause.** The worker follows links from outside the task's transaction, and knew of the task's own only the last that it had made under each name in
`$PACTFS_OUT`. So it missed links that were moved, came in a copied tree, were made anew, or lay elsewhere and were removed again.

**Fix.** It keeps every target that a task gives a link, anywhere, and whence each name was moved or copied, and follows a look through all of them.
If looks in `$PACTFS_OUT` were too many to keep, and some of them led out of it, the record counts as incomplete.

**Test.** `what_a_task_reads_through_a_link_that_it_has_moved_copied_or_removed_is_tracked` tries five routes. It failed without the fix, at the
first.

**Cost.** A look below a copied or moved name counts twice towards a task's 2,000 or so. Only its first 128 KiB of links, moves and copies are kept.

**Attempt to break it.** An independent review tried, on real processes, a relative link made on the mount, a chain of two that were removed again, a target
with `..`, and reads below folders that were copied, nested in their own old name, flattened or moved in a circle. Each job was up to date, and stale once
the file had changed. One whose link had `..` after a name could never be joined: that is safe, though the message wrongly blames too many files.

**Found by.** An independent review; see [jobs-fixes](../reviews/jobs-fixes.md).
