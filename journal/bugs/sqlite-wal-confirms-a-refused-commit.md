# SQLite in WAL mode confirmed a commit that a quota had refused

**Showed.** With `synchronous = normal` the row of a `COMMIT` that had succeeded was gone. With `off` the whole database could be lost.

**Cause.** The writes were refused only at an unlock, whose result SQLite ignores in this mode. After a checkpoint that had been refused so, it removed or overwrote its log.

**Fix.** The frame that ends a transaction commits before its `write` returns. The log of a locked database loses its name or its first bytes only once the database's writes have committed (`wal.rs`).

**Cost.** One more commit for each of SQLite's transactions, since a frame's header and page are written apart. On an overloaded machine, 120 inserts took 4.4, 10.2 and 9.8 s before, and 7.6, 5.9 and 13.8 s after, in turn. The new program was a test build. After an outage that outlasts `--timeout`, the program must connect again.

**Test.** `mount::under_locks::a_wal_database_keeps_the_rows_that_it_has_confirmed_though_a_quota_refuses_its_writes`.

**Found by.** An independent test of the clients.
