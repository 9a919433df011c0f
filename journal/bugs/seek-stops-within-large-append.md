# A seek to the end can stop within another client's large append

**Showed.** A reader on a mount met the end of a log at 12,288 bytes, in the middle of a line that another mount had appended by one write. The bytes were right.

**Cause.** The door grew a file by two writes: the rest of its last page, and then its new last byte. Between them the kernel had a size that no commit had given.

**Fix.** Growth of up to 64 MiB is one write of all the new bytes, so the kernel has no size in between. At first that bound was 1 MiB. While a larger growth is half done, `GETATTR` waits.
A seek to the end sends that request too, but holds the lock that the door's second write needs. So after a second it is given the final size. [`sendfile` can still meet the size in between](sendfile-stops-within-huge-append.md).

**Test.** `mount::races::a_reader_meets_the_end_only_between_appends`, and `mount::whole_changes::a_seek_does_not_stop_within_a_large_append`. The mount's model no longer excuses a read that ends at a page's edge.

**Cost.** An open file fetches up to 64 MiB of what others append, each time that it follows, even if nobody reads that. A seek that meets a larger step takes a second.

**Attempt to break it.** [An independent tester](../reviews/growth-and-winners.md) of the first bound found that `sendfile` meets the size in between too, since it sends no `GETATTR`. So does an `fstat` beside such a seek.

**Found by.** [A test that failed now and then](../runs/unsteady-tests.md).
