# A file of over a million scattered pieces cannot be copied

**Showed.** A file got 1,060,000 small writes, 64 KiB apart, in 53 transactions. `cp` of it is refused, and changes nothing. `cat` and `put`
can copy its bytes.

**Cause.** A transaction holds each piece of a copy in the coordinator's memory, and may take 256 MiB for that.

**Fix.** None. [Staging](scattered-file-cannot-be-copied.md) raised the limit tenfold. A higher one would only move it, and let one request
take more memory. To have none, a copy would have to refer to its original's extents in the snapshot, and be staged from there; its own
reads and edits would have to go through that too. That has not been tried.

**Test.** `bugs/open/million-pieces-cannot-be-copied`, which takes about 35 s.

**Cost.** None.

**Attempt to break it.** There is no fix to break.
