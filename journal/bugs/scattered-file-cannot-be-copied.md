# A file of very many scattered pieces cannot be copied (open)

**Showed.** A file got 100,000 small writes, 64 KiB apart, in ten transactions. `cp` of it was refused as too large a transaction.

**Cause.** A copy writes the metadata of every piece in one transaction, whose size is limited. A file can outgrow that over several.

**Fix.** None has been tried.

**Test.** `bugs/open/scattered-file-cannot-be-copied`.

**Cost.** None.

**Attempt to break it.** None yet.
