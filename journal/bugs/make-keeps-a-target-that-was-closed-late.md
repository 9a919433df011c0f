# `make` keeps a target that was closed after its source was edited (open)

**Showed.** A target was written, its source was edited, and the target was closed. The target was then the newer.

**Cause.** A write now gets [the time of its commit](make-misses-a-write-that-commits-later.md). That fix brought this bug.

**Why it is open.** A file has one time, and its own mount sees a write up to 5 s before the others do. Only a commit at each write would serve both. We kept the fix, since the earlier bug also left data out of backups.

A commit could also wait for all that its mount has written earlier to other files, which would keep their order. Then one file's quota or lease would hold up every `close`, and a shell's `>` would show its file empty. It was not built.

**Test.** `bugs/open/make-keeps-a-target-that-was-closed-late`.

**Found by.** An independent test of [the fixes to the mount](../mount-rules.md).
