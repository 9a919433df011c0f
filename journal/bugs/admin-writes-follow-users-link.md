# A user's link led an administrator to overwrite, remove or copy another's files

**Showed.** A user linked a name in his folder to another's private folder. An administrator's `put` and `rm` below that name went through,
and her file was gone.

**Cause.** [The first fix](admin-chown-follows-users-link.md) covered only owners, groups and modes.

**Fix.** The same check covers every change, and the source of a copy or a hard link. What the link's owner owns, or everybody may use in
that way, is still reached.

**Test.** `a_users_link_cannot_lead_an_administrator_to_destroy_or_copy_what_is_closed_to_him` was seen to fail without the fix. The same
commands are now refused.

**Cost.** The coordinator does not know the groups of a link's owner, so an administrator must give the real path of what only a group may
change. Plain reads [followed such links](admin-reads-follow-users-link.md) for longer, and on a mount the kernel does.

**Attempt to break it.** An independent review ran some fifty commands through users' links on real clusters, with this version and with
`e9bd3a6`. Writes, truncations, appends, links, moves, removals, `set-copies` and a job's output were refused in a closed folder. But `cp
-r` [gave away a closed file inside an open tree](admin-copies-closed-file-in-open-tree.md). It also found a further cost: through a user's
link an administrator can make a file or folder, but cannot then replace or `chown` that file, or add to that folder, since it is not the
user's. The refusal says to give the real path. Ordinary users' writes and jobs through each other's links still work.

**Found by.** An independent review; see [security-fixes](../reviews/security-fixes.md).
