# A store that was not yet synced was mixed with another's later write

**Showed.** A page held `AAAA`, and a program stored `ACAC`. Another mount then wrote and committed `BBBB`. The first one's `msync` succeeded, and the file held `BCBC`, which neither order gives.
Before [leases](store-of-an-outdated-byte-is-lost.md) that `msync` had failed with `ESTALE`. An independent review found it.

**Cause.** A mount returned its lease once the pages had gone, and committed their differences later, on top of the other's write.

**Fix.** It commits them first. A write-back counts as safe only if the lease stood after its commit, so if that is broken in between, the program is told.
Such a commit can wait behind a rename on its mount, which waits for a commit that waits for another mount's lease. So while a lease is overdue, renames and removals let others pass.

**Test.** `mount::outdated_pages::a_store_that_was_not_synced_comes_before_anothers_later_write`, whose program printed `BCBC` before the fix, and `two_mounts_that_rename_do_not_wait_for_each_others_leases`, which failed after five minutes when renames did not make way.
In random calls by nine processes on three mounts, with stores left unsynced, all nine met wrong bytes before the fix, and none after it.

**Cost.** Whoever recalls a lease also waits for the holder's stores to commit, for 20 s at most, as when the namenodes are full. After a write-back, `msync` asks about its lease after its commit, and not beside it.

**Attempt to break it.** An [independent review](../reviews/mount-fixes.md#a-fourth-review-what-drops-pages) made [two mounts wait for each other](two-removals-wait-for-each-others-leases.md), which is fixed. Beside jobs, compaction and random truncations it met no wrong byte.

**Found by.** An independent review; see [mount-fixes](../reviews/mount-fixes.md).
