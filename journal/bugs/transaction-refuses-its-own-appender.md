# A transaction refused its own appender

**Showed.** After a command's append and a `>`, a program's next append failed the transaction with `EACCES`.

**Cause.** Its appends then count as a command's, and the guard of the `>` was lowered only before the next command.

**Fix.** Guards that nobody needs are lowered before such an append is sent. It is still refused while a writer in place has the file open.

**Cost.** None.

**Test.** `mount::like_a_disk::a_transactions_stat_counts_its_own_appends_after_a_commands`, which failed before, at its earlier assertion.

**Found by.** An independent test of the mount.
