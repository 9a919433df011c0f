# A lock file does not bring other open files up to date (open)

**Showed.** Two programs kept a ledger open, and read and appended to it under a separate file's lock. Both handed out one number.

**Cause.** A lock reloads only its own file. Any other keeps the version that was opened.

**Fixed in part.** A lock gives the other files that its process reads whatever has been appended to them. That changes no byte which they have.

**Cost.** One more request for each lock, if its process has such files open.

**Why the rest is open.** A ledger that has been rewritten keeps its version. The mount cannot tell it from a file that the same process reads without the lock, which is promised that.

Take a process that has two files open, locks a third, and reads both after another mount has rewritten them under that lock. One is its ledger, which M14 says must be new. The other is an input that it has read half of, which M8 says must be old.
The requests for the two are the same, so to reload, to fail or to keep them breaks one promise or the other. No fix of the read can keep both.
The append that follows it could be refused, so that no number is confirmed twice. That would narrow M9, and was not tried.

**Test.** `mount::under_locks::a_lock_files_holder_reads_what_the_last_has_appended_to_a_ledger`, and `bugs/open/lock-file-holder-reads-old-ledger` for the rest.

**Found by.** An independent test of [the fixes to the mount](../mount-rules.md).
