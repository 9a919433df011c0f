# A user's link led an administrator to overwrite, remove or copy another's files

**Showed.** A user linked a name in his folder to another's private folder. An administrator's `put` and `rm` below that name went through,
and her file was gone.

**Cause.** [The first fix](admin-chown-follows-users-link.md) covered only owners, groups and modes.

**Fix.** The same check covers every change, and the source of a copy or a hard link. What the link's owner owns, or everybody may use in
that way, is still reached.

**Test.** `a_users_link_cannot_lead_an_administrator_to_destroy_or_copy_what_is_closed_to_him` was seen to fail without the fix. The same
commands are now refused.

**Cost.** The coordinator does not know the groups of a link's owner, so an administrator must give the real path of what only a group may
change. Plain reads still follow such links, and on a mount the kernel does.

**Attempt to break it.** None yet.
