# One namenode on a folder of an earlier filesystem replaced the real one on all three

**Showed.** At a cold start a sound namenode saw the stranger's longer log, took its checkpoint, and kept its own later epoch. So the old filesystem
won.

**Cause.** As in [restored-namenodes-take-empty-filesystem](restored-namenodes-take-empty-filesystem.md): nothing told two filesystems apart.

**Fix.** The same. The origin is in the log itself, so it also covers a folder that has lost its `owner` file.

**Test.** `a_namenode_never_takes_another_filesystem_for_its_own` in `cli/tests/program/last_copy.rs`, which failed without the fix. The reproduction
exits 0.

**Cost.** A cold start waits until the stranger is emptied or declared lost.

**Attempt to break it.** An independent review gave a namenode only the store of another filesystem, and found
[foreign-store-joins-beside-own-log](foreign-store-joins-beside-own-log.md).

**Found by.** The independent reviews of `e9bd3a6`.
