# An administrator's `chown` gave a user whatever he had linked his folder to

**Showed.** A user made `/home` on a new cluster, with a link `/home/bob` to another's private folder. The deployment guide's `chown bob
/home/bob` gave him that folder.

**Cause.** Links were distrusted only in sticky folders that anybody may write to.

**Fix.** A superuser's change of an owner, a group or a mode is refused if the path leads through another user's link, at any place, to
something that this user does not own. The guide closes `/` before it adds a user.

**Test.** `a_users_link_cannot_lead_an_administrator_to_give_away_what_is_anothers`, which was seen to fail without the fix. The
reproduction now exits 0.

**Cost.** An administrator must sometimes spell a path out. His reads and writes still follow users' links, as root's do on Linux.

**Attempt to break it.** An independent review reran the reproduction, and [had an administrator destroy a file through such a
link](admin-writes-follow-users-link.md). That is fixed.

**Found by.** The independent reviews of `e9bd3a6`.
