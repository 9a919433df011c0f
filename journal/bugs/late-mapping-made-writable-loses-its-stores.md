# A late mapping that is made writable afterwards loses its stores in silence (open)

**Showed.** A descriptor had given way, and another mount had written. Its program mapped it read-only, looked, called `mprotect` and stored.

**Cause.** Only a writable mapping's first touch is refused.

**Why it is open.** The look must succeed, since an open file keeps its version, and no request follows it. It is the same as for [pages that were read](mapping-after-a-read-loses-its-stores.md).

**Tried and undone.** The first touch of a read-only mapping needed the lease too. That [killed programs that only look](look-at-a-mapping-gets-sigbus.md), which are far commoner than `mprotect`.

**Also tried and undone.** [Merging such stores](../merged-stores.md) with the newest version, in two forms. And [a signal at `munmap`](../merged-stores.md#a-signal-at-munmap), which killed sound programs, and missed Python's and those that exit with their mapping.

**Test.** `bugs/open/late-mapping-made-writable-loses-its-stores`.

**Found by.** A second independent test of [the fixes to the mount](../mount-rules.md).
