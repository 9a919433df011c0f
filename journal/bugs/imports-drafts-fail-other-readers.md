# An import's drafts fail other users' copies of the tree (open)

**Showed.** After an update by `import` was killed, another user's `get -r`, `du` and `export` of that tree were refused at a `.pactfs-draft-` folder. The drafts are there while it runs, too. Nothing is lost, and each file can still be read by its name. 0.7.0 had no such drafts.

**Cause.** So that [an update appears whole](../whole-updates.md), each folder that changes holds a draft of mode 700. Whatever walks the tree meets it.

**Fix.** None yet. Drafts that others may read would be copied as if they were part of the tree. Drafts outside the tree would not inherit each folder's group, copies and quota.

**Test.** [A script](../../bugs/open/imports-drafts-fail-other-readers), which is expected to fail.

**Found by.** [An independent review](../reviews/losses-0.8.0.md).
