# A program that only looks at a late writable mapping gets `SIGBUS` (open)

**Showed.** A program opened a file for writing, another mount appended, and the program then read it, mapped it and looked at a byte. It died, though it would have locked before any store. 0.5.0 ran it.

**Cause.** The fix of [stores that were lost after a read](mapping-after-a-read-loses-its-stores.md) drops the pages that were read. The mount cannot tell a load from a store.

**Fix.** None has been tried. That fix is kept, since a silent loss is worse than a crash.

**Test.** [A script](../../bugs/open/read-then-map-gets-sigbus).

**Found by.** An independent test of the mends to the mount.
