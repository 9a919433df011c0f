# A job publishes a link that dangles behind a link to a machine's folder

**Showed.** An output had `a -> /usr/share` and `b -> a/missing`, and was published. So was a direct link to a missing file, once 32 KiB of other missing targets had come first.

**Cause.** A worker looked only for absolute targets, the scheduler forgot the rest of the path, and the list of missing targets was cut in silence.

**At first.** A worker follows the links among one task's `outputs`, and the scheduler asks for the whole path. If the list is too long, no link to a machine's file is published.
`no_link_is_published_that_dangles_behind_another_or_after_many` shows both.

**That was not enough.** No worker knew the whole path if one of the links was made by another task, or through the transaction.
Some links [among one task's outputs](dangling-link-among-one-tasks-outputs-is-published.md) were missed too.

**Fix.** The rule has changed: a link may lead to a machine's file only by a chain of links whose last names it in full. A worker checks that one text, whoever made the other links, and no longer follows links itself. The cost is that a sound `b -> a/bin` beside `a -> /usr` is refused.

**Test.** `no_link_is_published_that_dangles_behind_another_or_after_many`.

**Found by.** An independent test of the fixes to jobs and batch scripts.
