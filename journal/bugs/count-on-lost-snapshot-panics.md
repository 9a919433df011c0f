# Counting a file's links could stop a namenode that had just been deposed

**Showed.** In an independent review's test, which drops the versions that an open transaction needs, as a new coordinator may while the old one still runs a step. It was not seen on real processes.

**Cause.** The count took the transaction's removals from a row that had gone, and a count below zero is a panic.

**Fix.** Only the commit, which has validated those names, insists on finding them.

**Test.** `counting_survives_the_loss_of_its_snapshot`, which was seen to panic without the fix.

**Cost.** None.

**Attempt to break it.** [A second independent review](../reviews/late-fixes.md) only read it, and found nothing.

**Found by.** An independent review; see [commands-fixes](../reviews/commands-fixes.md).
