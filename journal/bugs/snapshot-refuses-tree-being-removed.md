# A snapshot refused a tree that was being removed

**Showed.** A reader was told that parts of it had been closed to him, and a moment later could read them.

**Cause.** The check of today's rights reads the newest rows, where those of a batch appear one by one. An inode's row was gone before its
fate was there.

**Fix.** When it finds nothing, it waits for the batch and looks again, until no batch has come in between, or 64 times.

**Test.** `a_tree_can_be_read_while_its_removal_is_being_applied` fails with the fix taken out. It is a race. The reproduction now exits 0.

**Cost.** Such a look may wait for one batch to be applied.

**Attempt to break it.** An independent review reran the reproduction, and read the fix. It found nothing.

**Found by.** The independent reviews of `e9bd3a6`.
