# With `--all-users`, a reader fails when another user leaves a group (open)

**Showed.** An account got `ESTALE` in the middle of a file that had been replaced.

**Cause.** A version is pinned once, in its first reader's session, which ends when that user leaves a group.

**Why it is open.** Each user would need a pin of the same version, which a later reader can take only while that is still the newest. It was not tried.

**Test.** `bugs/open/all-users-reader-fails-when-another-leaves-a-group`.

**Found by.** An independent test of the clients.
