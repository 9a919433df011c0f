# A mount could not truncate a file while the namenodes were in their reserve

**Showed.** `truncate` on a mount failed with `ENOSPC`, while `pactfs truncate` worked.

**Cause.** The mount also sets the file's time, and that counted as growth.

**Fix.** Setting only the time, of a file that the same step truncates, does not count.

**Test.** `a_truncation_may_set_its_time_within_the_reserve` in `cli/tests/program/namenode_room.rs`, which failed without the fix. The reproduction
exits 0.

**Cost.** None.

**Attempt to break it.** An independent review reran the reproduction, which exits 0, and read the fix. It tried no variants.

**Found by.** The independent reviews of `e9bd3a6`.
