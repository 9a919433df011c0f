# A lock file does not bring other open files up to date (open)

**Showed.** Two programs kept a ledger open, and read and appended to it under a separate file's lock. Both handed out one number.

**Cause.** A lock reloads only its own file. Any other keeps the version that was opened.

**Why it is open.** The mount cannot tell the ledger from a file that the same process reads without the lock, which is promised its version. No fix was tried.

**Test.** `bugs/open/lock-file-holder-reads-old-ledger`.

**Found by.** An independent test of [the fixes to the mount](../mount-rules.md).
