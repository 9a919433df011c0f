# A lock on one byte lets the rest of its file be reloaded (open)

**Showed.** A program read under a shared lock on byte 0, converted it after a command had written elsewhere, and undid that write.

**Cause.** A short range guards only its own bytes.

**Why it is open.** Such a program makes the same calls as one that locks records, which must be reloaded. To tell them apart, a version would have to say whether its writer held a lock. That needs a new stored field, and was not built. See [the options](../mount-rules.md#what-a-lock-guards).

**Test.** `bugs/open/lock-on-one-byte-lets-the-rest-be-reloaded`.

**Found by.** Reading, while [SQLite's lost row](sqlite-overwrites-a-transactions-row.md) was fixed.
