# A reader of a log that two mounts append to saw a line that nobody wrote

**Showed.** Programs on two mounts appended whole lines, and others on the first mount kept reading the file. Now and then a line near the end was part of one and part of another. It showed in 2 of 3 runs of 90 s.

**Cause.** A mount follows another's append by writing the new bytes at the old end, through [its door](../versioned-mount.md). The kernel copies a write into its pages before it asks the mount.
If a local program had appended just before, the mount refused the door's write, but the door's bytes already lay on that program's line. What committed was right.

**Fix.** The door's write is an append. If a program's has come first it lands beyond the end of the file, where no reader looks, and is refused there.

**Test.** `a_log_that_two_mounts_append_to_shows_only_whole_lines`. It is a race, so it does not always fail without the fix.

**Found by.** An independent test of shared logs.
