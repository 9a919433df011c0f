# A user's link leads an administrator to move that user's folder out of another's closed one

**Showed.** An independent review then read a file that the other user kept in it.

**Cause.** `check_not_misled` skips the folders above what the link's owner owns.

**Fix.** None was tried yet. It is open.

**Test.** `bugs/open/admin-moves-users-folder-out-of-closed-one`, which is expected to fail.

**Cost.** None.

**Attempt to break it.** There is no fix to break.
