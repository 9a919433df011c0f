# A user's link led an administrator to copy a file that was closed to that user's group

**Showed.** An independent review of [the fix before](admin-copies-closed-file-in-open-tree.md) read such a copy of a file of mode 604.

**Cause.** `check_not_misled` took the bits for others to speak for everybody.

**Fix.** The group's bits must allow it too.

**Test.** `a_users_link_cannot_lead_an_administrator_to_copy_what_is_closed_to_one_group` failed without the fix, and passes with it.

**Cost.** An administrator must give the real path of such a file.

**Attempt to break it.** An independent review tried seven modes of files and eight of folders, and each was rightly allowed or refused. It found [an older gap](admin-moves-users-folder-out-of-closed-one.md) beside it.

**Found by.** An independent review.
