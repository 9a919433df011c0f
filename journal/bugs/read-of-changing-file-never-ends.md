# A read of a file that kept changing could go on for ever

**Showed.** A file of 24 MiB was replaced every 7 s, and read outside a transaction over 500 KB/s. The read had not ended after 330 s. And in a scripted test, a read of a growing file
with one block out of reach went on far beyond its timeout. Both came from the fix for [slow-read-has-no-second-try](slow-read-has-no-second-try.md).

**Cause.** A read outside a transaction locates the file anew for each try. A try counted as progress if it got anything, though that was only what had just been written.
And a try whose tickets expired no longer led to a snapshot.

**Fix.** A try has got further only if it missed less than every try before it. A second or later try whose tickets expire, and which has got no further, makes the read take a snapshot.

**Test.** `a_read_of_a_growing_file_gives_up_in_time_…` and `a_read_that_gets_no_further_…`, in `crates/access/client/tests/scripted/retrying.rs`. Both failed without the fix. The read of 24 MiB then ended after 105 s; at `4fc7029` it took 118 s.

**Cost.** A read that takes a snapshot begins again, once.

**Attempt to break it.** An independent review read 7 MiB over 150 KB/s on real processes, while every 4 s the file was replaced, had 3 MiB overwritten, or grew by 1 MiB.
The reads ended after 104, 97 and 64 s, each with exactly one version of the file. By reading, the tries that count as progress are bounded, since each must miss less than all before it.

**Found by.** An independent review; see [blocks-fixes](../reviews/blocks-fixes.md).
