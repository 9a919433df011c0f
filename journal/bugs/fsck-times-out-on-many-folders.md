# `fsck` can time out on a sound cluster that is nearly all folders

**Showed.** With a million folders, no files and `--timeout 1s`, it exited 1.

**Cause.** [Its extra time](fsck-times-out-on-large-namespace.md) goes by files and blocks, and no answer of the coordinator's counts folders.

**Fix.** None, and none was tried. The client could wait for as long as the coordinator holds its request, or poll as it does for the blocks.

**Test.** `bugs/open/fsck-times-out-on-many-folders`.

**Cost.** None.

**Attempt to break it.** There is no fix to break.

**Found by.** An independent tester of recent fixes.
