# A late mapping of pages that were read loses its stores in silence (open)

**Showed.** A program opened a file, and another mount wrote it. The first then read it, mapped it and stored, and exited 0.

**Cause.** Its `read` had put the page back in the cache, so the mapping asked for nothing that could be refused.

**Why it is open.** The read must succeed, since an open file keeps its version, and no request comes between it and the store. To keep the lease for every descriptor that could be mapped would let an idle SQLite connection shut out all other mounts.

**Test.** `bugs/open/mapping-after-a-read-loses-its-stores`.

**Found by.** An independent test of [the fixes to the mount](../mount-rules.md).
