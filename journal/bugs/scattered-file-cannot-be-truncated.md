# A file of very many scattered pieces cannot be emptied in one step (open)

**Showed.** A file got 210,000 small writes, 64 KiB apart, in 21 transactions. `truncate -s 0` was refused as too large a transaction, and changed nothing.

**Cause.** A truncation drops every piece in one transaction, whose size is limited. A file can outgrow that over several.

**Fix.** None has been tried.

**Test.** `bugs/open/scattered-file-cannot-be-truncated`.

**Cost.** None.

**Attempt to break it.** None yet.
