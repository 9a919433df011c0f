# A user's link led an administrator to move that user's folder out of another's closed one

**Showed.** An independent review then read a file that the other user kept in it. The same link led to removing, writing, copying and linking there.

**Cause.** `check_not_misled` skipped the folders above what the link's owner owns.

**Fix.** Those folders must now let the link's owner pass too. Only those that the administrator's own path went through before that link are
skipped, so that a user's links within a lab's closed folder go on working.

**Test.** `a_users_link_cannot_lead_an_administrator_to_what_is_his_own_inside_anothers_closed_folder`, which was seen to fail without the fix,
and one beside it for what must still be allowed. The reproduction now exits 0.

**Cost.** The coordinator does not know the groups of a link's owner. So an administrator must spell out the real path if a user's link leads
from outside into a folder that only its group may pass, even to what that user owns.

**Attempt to break it.** An independent review reran the reproduction. Otherwise it only read: it followed chains of several users' links, `..` in targets, held folders and
copies of trees, and found no way round the check.

**Found by.** An independent review.
