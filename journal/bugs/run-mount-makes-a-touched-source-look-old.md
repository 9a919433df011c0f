# `run --mount` made a touched source look old

**Showed.** A target that was out of date within the transaction was up to date after it.

**Cause.** Files that were written moved to the time of the end, and one that was only touched did not.

**Fix.** A file whose time is set is restamped with the others.

**Cost.** The transaction holds that file.

**Test.** `mount::times::a_source_that_is_touched_after_a_build_stays_the_newer`, which failed before.

**Found by.** An independent test of the mount.
