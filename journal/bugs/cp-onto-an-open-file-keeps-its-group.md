# In a user namespace, `cp -p` onto an existing file keeps its group (open)

**Showed.** A file of mode 640 was copied onto one of another group, whose members could then read it. On a disk the copy gets its original's group.

**Cause.** All groups have one number there, so `cp` sees none to set. Its `chmod` is narrowed only if the file is private, as a new copy is.

**Fix.** None has been built. Narrowing every `chmod` would take a lab's rights from each file whose mode is set there. See [the rules for copies](../closed-copies.md).

**Test.** [`cp-onto-an-open-file-keeps-its-group`](../../bugs/open/cp-onto-an-open-file-keeps-its-group), which is expected to fail.

**Found by.** Reading, as the rest of [an earlier bug](mounted-copy-gets-the-wrong-group.md).
