# A late mapping of pages that were read lost its stores in silence

**Showed.** A program opened a file, and another mount wrote it. The first then read it, mapped it and stored, and exited 0.

**Cause.** Its `read` had put the page back in the cache, so the mapping asked for nothing that could be refused. Dropping such pages at an `fstat` mended only the programs that make one.

**Fix.** Stores that nobody waits for are [merged](../merged-stores.md) with the newest version. [Stores to the very bytes that another has changed](store-to-a-changed-byte-is-lost.md) are still refused.

**Test.** `mount::late_mappings::stores_that_nobody_waits_for_are_merged_with_anothers_writes`.

**Found by.** An independent test of [the fixes to the mount](../mount-rules.md).
