# A store with no lock is lost in silence beside a program that locks (open)

**Showed.** One program stored to a mapping without a lock, after another mount had written the file under one. Only `close` reported the loss, and Python ignores that.

**Cause.** An `open` that meets a lock takes no lease, and nor does one with `O_APPEND`. A mapping also gives the lease up once its descriptor has asked for a lock.

**Why it is open.** The mount cannot know whether a mapping's program will lock before it stores. To keep the lease, or to fail its page faults, would stop programs that rightly take turns. See [the options](../mount-rules.md#mappings-and-the-lease).

**Tried and undone.** An `open` that met a lock counted as giving way, so its mapping's first touch waited for the lease. It then took the newest version if it was the only opener, had read nothing and found the same size. That [killed or held up programs that lock rightly](look-at-a-mapping-gets-sigbus.md).

**Also tried and undone.** [Merging such stores](../merged-stores.md) with the newest version, in two forms. And [a signal at `munmap`](../merged-stores.md#a-signal-at-munmap), which killed sound programs, and missed Python's and those that exit with their mapping.

**Narrowed.** A mapping's touch now [takes the lease](../live-inode.md). What is left is a page that was touched while another mount had both the lease and a lock, and the mappings of descriptors that have locked before or have `O_APPEND`.

**Test.** `bugs/open/store-beside-a-lock-is-lost-in-silence`.

**Found by.** Reading, while its neighbour was fixed.
