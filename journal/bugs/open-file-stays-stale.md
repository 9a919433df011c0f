# An open file could keep its old bytes for good

**Showed.** A file that was opened just as another mount overwrote it went on reading the old bytes, while `fstat` showed the new time.

**Cause.** A stat in a transaction gave the snapshot's size with the newest time, and the mount took an equal size and time for equal bytes.

**Fix.** Stats are [now those of the snapshot](snapshot-shows-later-times.md), and the mount compares the position of the last change, which nobody
can set. So it also notices a change that keeps size and time.

**Test.** `mount::coherence::an_open_file_follows_a_change_that_keeps_its_size_and_time` failed on the program before the fix, and passes now. The
reproduction exits 0.

**Cost.** None.

**Attempt to break it.** An independent review reran the reproduction and read the code. Its [random calls](../reviews/mount-fixes.md) on two mounts, with
and without faults, found no way back to this bug.

**Found by.** The independent reviews of `e9bd3a6`.
