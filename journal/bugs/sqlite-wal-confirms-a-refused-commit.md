# SQLite in WAL mode confirmed a commit that a quota had refused

**Showed.** With `synchronous = normal` the row of a `COMMIT` that had succeeded was gone. With `off` the whole database could be lost.

**Cause.** The writes were refused only at an unlock, whose result SQLite ignores in this mode. After a checkpoint that had been refused so, it removed or overwrote its log.

**Fix.** The frame that ends a transaction commits before its `write` returns. The log of a locked database loses its name or its first bytes only once the database's writes have committed (`wal.rs`).

**A first try** missed that the kernel cuts a `write` at the end of a page, as an independent test of the mount found. Now the frame goes on after a part that ends there, and any part of a cut header counts as the last frame's.

**Cost.** Up to two more commits for each of SQLite's transactions, since a frame's header and page are written apart. On an overloaded machine, 120 inserts took 4.4, 10.2 and 9.8 s before, and 7.6, 5.9 and 13.8 s after, in turn. The new program was a test build. After an outage that outlasts `--timeout`, the program must connect again.

**Test.** `mount::under_locks::a_wal_database_keeps_the_rows_that_it_has_confirmed_though_a_quota_refuses_its_writes` and `a_wal_database_confirms_no_row_whose_last_frame_is_refused_after_the_kernel_has_cut_it`.

**Found by.** An independent test of the clients.
