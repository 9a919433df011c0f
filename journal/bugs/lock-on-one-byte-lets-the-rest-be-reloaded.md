# A lock on one byte lets the rest of its file be reloaded (open)

**Showed.** A program read under a shared lock on byte 0, converted it after a command had written elsewhere, and undid that write.

**Cause.** A short range guards only its own bytes.

**Fixed in part.** After a conversion that has reloaded the file, its descriptor may not write over the bytes that changed, until it unlocks or locks other bytes (`conversions.rs`). A program that locks records writes only those, which the lock has kept the same.

**Cost.** Each such write first reads its range in both versions.

**Why the rest is open.** A program that goes on to lock another byte makes the same calls as one that marks a file as in use and then takes its turn, which must be reloaded and may write anything. To tell them apart, a version would have to say whether its writer held a lock. That needs a new stored field, and was not built. See [the options](../mount-rules.md#what-a-lock-guards).

That guard could be kept across a lock on other bytes. It was weighed, and not built: the mount [cannot tell what has been read again](upgrade-refuses-a-program-that-read-again.md), so it would refuse a program that marks its file and takes turns.
That program is right on a disk, while the script's loses the same update on a disk, since the command takes no lock.

**Widened on purpose.** The guard for a lock that is made exclusive [has gone](../live-inode.md). Such a program loses the same write on a local disk.

**Test.** `mount::under_locks::a_converted_lock_lets_nothing_be_undone_that_was_written_beneath_it`, and `bugs/open/lock-on-one-byte-lets-the-rest-be-reloaded` for the rest.

**Found by.** Reading, while [SQLite's lost row](sqlite-overwrites-a-transactions-row.md) was fixed.
