# A late mapping that was made writable afterwards lost its stores in silence

**Showed.** A descriptor had given way, and another mount had written. Its program mapped it read-only, looked, called `mprotect` and stored.

**Cause.** Only a writable mapping's first touch can be refused. To refuse a read-only one's [killed programs that only look](look-at-a-mapping-gets-sigbus.md).

**Fix.** Stores that nobody waits for are [merged](../merged-stores.md) with the newest version. [Stores to the very bytes that another has changed](store-to-a-changed-byte-is-lost.md) are still refused.

**Test.** `mount::late_mappings::stores_that_nobody_waits_for_are_merged_with_anothers_writes`.

**Found by.** A second independent test of [the fixes to the mount](../mount-rules.md).
