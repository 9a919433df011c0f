# SQLite in WAL mode lost rows on two mounts

**Showed.** Each of two programs inserted a row. The first checkpointed its old log and removed it, with the second's row.

**Cause.** In this mode the locks are on the `-shm` file, which is also read without any. Descriptors of the log kept their versions.

**Fix.** A mount's first lock on byte 128 of a `-shm` file, which each connection holds, is asked of the cluster as exclusive, and then made shared. That lock also brings the process's log and database up to date.

**Cost.** The second mount's SQLite tries for 10 s, and then fails with "locking protocol". Readers are refused too.

**Test.** `mount::under_locks::one_mount_at_a_time_uses_a_database_in_wal_mode`.

**Found by.** An independent test of the mount.
