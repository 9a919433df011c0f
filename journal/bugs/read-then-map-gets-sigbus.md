# A program that only looks at a late writable mapping gets `SIGBUS`

**Showed.** A program opened a file for writing, another mount appended, and the program then read it, mapped it and looked at a byte. It died, though it would have locked before any store. 0.5.0 ran it.

**Cause.** Pages that were read without the lease are dropped at an `fstat`, and a writable mapping's first touch then fails if the file has changed. The mount cannot tell a load from a store.

**Tried and undone.** In 568c6bf7 the touch failed only at a page whose bytes had changed. The mapping kept the lease, and its stores were [merged](../merged-stores.md). The look then succeeded.
But an independent test lost stores in silence in four ways, each of which had got `SIGBUS` before: beside another's lock, under `flock(1)`, beside another's `fsync`, and beside a writer of the same mount, whom no lease holds back.

**Why it stayed open.** Once the look has succeeded, a store to that page sends no request until it is written back, and [is then lost in silence](mapping-after-a-read-loses-its-stores.md). That is worse than a crash. [A signal at `munmap`](../merged-stores.md#a-signal-at-munmap) was tried, and misses too many programs to take its place.

**Fix.** A touch moves the node on to the newest version, where it used to fail. See [the design](../live-inode.md).

**Test.** `mount::late_mappings::one_of_a_changed_file_shows_the_newest_version_and_takes_stores_however_it_is_made`.

**Found by.** An independent test of the mends to the mount.
