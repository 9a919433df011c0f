# A file that one transaction made, linked and removed left a row behind

**Showed.** In an independent review's test. The row stayed until some snapshot was next deleted.

**Cause.** The commit recorded the loss of the first name, though it never wrote the file, and so no upkeep came to it.

**Fix.** Such a file leaves no fate.

**Test.** `a_file_that_never_was_leaves_no_fate`, which was seen to fail without the fix.

**Cost.** None.

**Attempt to break it.** [A second independent review](../reviews/late-fixes.md) only read it, and found nothing.

**Found by.** An independent review; see [commands-fixes](../reviews/commands-fixes.md).
