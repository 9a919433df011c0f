# A job publishes a link that dangles behind a link to a machine's folder (open)

**Showed.** An output had `a -> /usr/share` and `b -> a/missing`, and was published. So was a direct link to a missing file, once 32 KiB of other missing targets had come first.

**Cause.** A worker looked only for absolute targets, the scheduler forgot the rest of the path, and the list of missing targets was cut in silence.

**Fix.** A worker follows the links among one task's `outputs`, and the scheduler asks for the whole path. If the list is too long, no link to a machine's file is published.
`no_link_is_published_that_dangles_behind_another_or_after_many` shows both.

**Left.** No worker knows the whole path if one of the links is made by another task, or through the transaction. Refusing all such links would fail sound jobs.
Some links [among one task's outputs](dangling-link-among-one-tasks-outputs-is-published.md) were missed too.

**Test.** [A script](../../bugs/open/dangling-link-through-a-machine-link-is-published).

**Found by.** An independent test of the fixes to jobs and batch scripts.
