# A `get -r` that failed left its draft behind, if the tree had a read-only folder

**Showed.** As an ordinary user, `get -r /d .` in an empty folder exited 1, and left `.pactfs-get-*` with all the files that were in folders
of mode 555.

**Cause.** The draft's folders get their modes before the rename that gives it its name. If that failed, the modes kept `get` from emptying
them.

**Fix.** After such a failure it opens each folder to its owner again, following no link, and then removes the draft.

**Test.** `a_tree_that_cannot_be_given_its_name_leaves_nothing_whatever_its_modes` was seen to fail on the program from before.

**Cost.** None.

**Attempt to break it.** An independent review read it and reran its test. It found nothing.

**Found by.** An independent review; see [commands-fixes](../reviews/commands-fixes.md).
