# A user's link led an administrator to copy a closed file inside an open tree

**Showed.** A user linked a name in his set-group-id folder to another's open folder, which held a file of mode 640. An administrator's `cp
-r` through the link gave the copy the user's group, and he read it.

**Cause.** [The earlier fix](admin-writes-follow-users-link.md) checked only the top of what is copied.

**Fix.** Everything in the tree is checked, and a folder must be open for searching as well as reading.

**Test.** `a_users_link_cannot_lead_an_administrator_to_copy_what_is_closed_inside_an_open_tree` was seen to fail without the fix. The same
command is now refused on a real cluster.

**Cost.** An administrator must give the real path of a tree that holds anything which is neither the link's owner's nor open to all.

**Attempt to break it.** On a real cluster an independent review tried a closed file three levels down, through a link to `/`, a link to the tree, a
chain of two links, and a final `/` or `/.`. All were refused. One way was left, and is [now closed](admin-copies-file-closed-to-a-group.md): a file of mode 604, which is closed to its group alone, passes for
open to all. A member of that group led an administrator's `cp -r` to it, and read the copy, which had the administrator's group.

**Found by.** An independent attempt to break [an earlier fix](admin-writes-follow-users-link.md).
