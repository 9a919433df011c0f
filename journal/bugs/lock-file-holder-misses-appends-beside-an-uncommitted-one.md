# A lock file's holder missed others' appends beside an uncommitted one of its own

**Showed.** A program appended a remark to a ledger, and took its lock file within 5 s. It did not see another mount's append, and both handed out one number.

**Cause.** A file with uncommitted appends was left alone, so that [no lock fails for it](lock-fails-for-an-unrelated-log.md).

**Fix.** Its append is bound to land elsewhere than it was shown, for which its readers get `ESTALE`. They now get that from the lock on, and not only from the commit. The lock commits nothing, and does not fail.

**Test.** `mount::under_locks::a_lock_files_holder_does_not_miss_appends_beside_an_uncommitted_one`.

**Found by.** An independent test of the clients.
