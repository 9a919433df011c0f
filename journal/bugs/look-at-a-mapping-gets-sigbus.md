# A look at a mapping waited for another's lock, or got SIGBUS

**Showed.** Programs that stored nothing without a lock were killed: one that mapped a file read-only after another's append, and one that looked at a header before it took its turn. A third waited for as long as a lock's holder wrote. No release had this.

**Cause.** The fixes for [mappings that are made writable](late-mapping-made-writable-loses-its-stores.md) and for [stores beside a lock](store-beside-a-lock-is-lost-in-silence.md). A page fault does not say whether it is for a store.

**Fix.** Both are undone, and their bugs are open again.

**Test.** The first three in `mount::late_mappings`.

**Found by.** An independent test of the mount.
