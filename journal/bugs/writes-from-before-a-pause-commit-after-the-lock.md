# Writes from before a pause can commit after their lock file has passed on (open)

**Showed.** The lock's next holder read a counter twice, and it changed in between.

**Cause.** A write in place to another file than the locked one is checked only by its version.

**Why it is open.** Such writes could commit in the lock's session, as appends do. But a paused mount is promised to keep the writes that nobody has overtaken, and a process with any lock would then lose all of them. `a_mount_that_was_paused_past_its_session_loses_only_what_another_has_written_meanwhile` asserts that.

**Test.** `bugs/open/writes-from-before-a-pause-commit-after-the-lock`.

**Found by.** Reading, while [later writes were fenced](lost-locks-holder-still-writes-in-place.md).
