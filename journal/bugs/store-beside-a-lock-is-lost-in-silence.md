# A store with no lock was lost in silence beside a program that locks

**Showed.** One program stored to a mapping without a lock, after another mount had written the file under one. Only `close` reported the loss, and Python ignores that.

**Cause.** An `open` that meets a lock takes no lease, and nor does one with `O_APPEND`. To have its mapping wait for one [killed or held up programs that lock rightly](look-at-a-mapping-gets-sigbus.md).

**Fix.** Stores that nobody waits for are [merged](../merged-stores.md) with the newest version. [Stores to the very bytes that another has changed](store-to-a-changed-byte-is-lost.md) are still refused.

**Test.** `mount::late_mappings::stores_that_nobody_waits_for_are_merged_with_anothers_writes`.

**Found by.** Reading, while its neighbour was fixed.
