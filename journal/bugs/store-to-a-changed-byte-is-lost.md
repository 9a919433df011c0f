# A store to a byte that another client has changed is lost in silence (open)

**Showed.** A program opened a file, and another mount overwrote a byte. The first read, mapped, stored to that byte, and exited 0. The file kept the other's byte.

**Cause.** Such a store cannot be [merged](../merged-stores.md), and the stores that commit with it are refused too. Only `msync` and `close` can report that. A store of the value that the byte had in the program's own version is not even seen.
A mapping is in this state if it has no lease and its page was cached already: by a `read`, by a look before `mprotect`, or because its descriptor has `O_APPEND`, has met a lock or has taken one before.

[Some other stores are not merged either](../merged-stores.md#the-rule), where the mount cannot prove that it would undo nothing, or takes it that somebody will be told. The proof below does not cover those.

**Why no fix is possible.** Take two programs that open a file, let another client overwrite a byte, read it, map it, close it and exit. One also stores to that byte.

1. The other's write must succeed, since an idle holder gives way (M16). The read must succeed with the old byte (M8), and leaves its page in the cache.
2. `mmap` and `fuse_page_mkwrite` send no request. So the mount first tells the two apart by the write-back.
3. That comes from `exit_mmap`, when the exit status is fixed. No error or signal reaches anybody.
4. To save the store undoes a confirmed write that its program has never seen (M15). To refuse it breaks M7. We refuse, since nothing had confirmed the store.

Direct I/O would have the kernel drop the page at `mmap`. But a load and a later store still make one request between them, so the choice is then to [kill the program that only looks](read-then-map-gets-sigbus.md).

**Test.** `bugs/open/store-to-a-changed-byte-is-lost`.

**Found by.** It is what is left of [three](mapping-after-a-read-loses-its-stores.md) [other](late-mapping-made-writable-loses-its-stores.md) [bugs](store-beside-a-lock-is-lost-in-silence.md).
