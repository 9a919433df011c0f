# A seek to the end can stop within another client's large append (open)

**Showed.** A reader on a mount met the end of a log at 12,288 bytes, in the middle of a line that another mount had appended by one write. The bytes were right.

**Cause.** The door grew a file by two writes: the rest of its last page, and then its new last byte. Between them the kernel had a size that no commit had given.

**Fix.** In part. Growth of up to 1 MiB is now one write of all the new bytes, so the kernel has no size in between. While a larger growth is half done, `GETATTR` waits. A read at the end and a `stat` both send that.

**The rest is open.** A seek to the end sends the same request, but holds the lock that the door's second write needs. We cannot tell it from a read's, so the wait ends after a second, with the size in between.
It would also end so if the door were starved for that long. One write of any size would close it, but would have every open descriptor fetch all that anybody appends.
Filling that write with zeros would leave those in the kernel's pages.

**Test.** `mount::races::a_reader_meets_the_end_only_between_appends` failed 8 times of 8 without the fix, and passed 8 of 8 with it. `bugs/open/seek-stops-within-large-append` showed the rest in 3 runs of 3.

**Cost.** An open file fetches up to 1 MiB of what others append, each time that it follows, even if nobody reads that. We did not time it. The seek that meets the step now takes a second.

**Attempt to break it.** [An independent tester](../reviews/growth-and-winners.md) found that `sendfile` meets the size in between too, since it sends no `GETATTR`. So does an `fstat` beside such a seek.

**Found by.** [A test that failed now and then](../runs/unsteady-tests.md).
