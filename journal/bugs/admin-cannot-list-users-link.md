# An administrator's `ls -l` of a user's link was refused

**Showed.** A user's link led to another's closed file. `ls -l` of it was denied to an administrator, who wanted to see where it led.

**Cause.** `ls` first tries a listing. [The check on reads](admin-reads-follow-users-link.md) refused that before it could be told that a
file is no folder.

**Fix.** A listing looks at the kind first, which `stat` would tell anyway.

**Test.** A new line of `a_users_link_cannot_lead_an_administrator_to_read_what_is_closed_to_him` was seen to fail without the fix. The
command now shows the link.

**Cost.** None.

**Attempt to break it.** An independent review led an administrator to a closed folder by one link and by two, with a final slash, by `ls -R` and by `get -r`. All were refused, as was `cat` of the link to a file,
and `ls -l` showed that link and a dangling one. In a sticky folder that anybody may write to, `ls -l` of another's link is refused by an older rule, as it was at 4b73d99.

**Found by.** An independent review; see [commands-fixes](../reviews/commands-fixes.md).
