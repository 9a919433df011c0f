# A program that only looks at an overwritten page of a late writable mapping gets `SIGBUS` (open)

**Showed.** A program opened a file for writing, another mount appended, and the program then read it, mapped it and looked at a byte. It died, though it would have locked before any store. 0.5.0 ran it.

**Cause.** The first touch of such a mapping failed if the file had changed at all. The mount cannot tell a load from a store.

**Fixed in part.** It fails only if another client has changed bytes of that very page. Appends change none. The mapping keeps the lease, and its stores are [merged](../merged-stores.md).

**Why the rest cannot be fixed.** A program that looks at an overwritten page, and one that then stores to the overwritten byte, send the same requests until the second has exited. So either both die, or [that store is lost in silence](store-to-a-changed-byte-is-lost.md). A silent loss is worse than a crash.

**Test.** `mount::late_mappings::pages_that_nobody_has_changed_can_be_used_and_their_mapping_keeps_the_lease`, and `bugs/open/read-then-map-gets-sigbus` for the rest.

**Found by.** An independent test of the mends to the mount.
