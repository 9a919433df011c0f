# A late mapping that is made writable afterwards loses its stores in silence

**Showed.** A descriptor had given way, and another mount had written. Its program mapped it read-only, looked, called `mprotect` and stored.

**Cause.** Only a writable mapping's first touch is refused.

**Why it stayed open.** The look must succeed, since an open file keeps its version, and no request follows it. It is the same as for [pages that were read](mapping-after-a-read-loses-its-stores.md).

**Tried and undone.** The first touch of a read-only mapping needed the lease too. That [killed programs that only look](look-at-a-mapping-gets-sigbus.md), which are far commoner than `mprotect`.

**Also tried and undone.** [Merging such stores](../merged-stores.md) with the newest version, in two forms. And [a signal at `munmap`](../merged-stores.md#a-signal-at-munmap), which killed sound programs, and missed Python's and those that exit with their mapping.

**Fix.** The look takes the lease and moves the node on, whatever rights its mapping has. See [the design](../live-inode.md).

**Test.** `mount::late_mappings::one_of_a_changed_file_shows_the_newest_version_and_takes_stores_however_it_is_made`.

**Found by.** A second independent test of [the fixes to the mount](../mount-rules.md).
