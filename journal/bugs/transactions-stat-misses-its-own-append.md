# A transaction's `stat` left out its own appends

**Showed.** After `pactfs write --append`, a program's further appends were not in the size by name, and the transaction committed that size.

**Cause.** The command's append parted the appender's node from the one that lookups give.

**Fix.** A transaction's lookup first commits the file's other nodes.

**Cost.** A step for such a lookup.

**Test.** `mount::like_a_disk::a_transactions_stat_counts_its_own_appends_after_a_commands`, which failed before.

**Found by.** An independent test of the mount.
