# A revoked reader kept others from following a log

**Showed.** On a mount for all users, `tail -f` fell silent while a revoked user kept the log open.

**Cause.** The mount asked for news only as the node's first reader, and ignored the refusal.

**Fix.** A reader who is refused goes to the back.

**Cost.** None.

**Test.** `mount::all_users::a_reader_follows_appends_beside_one_who_is_revoked`.

**Found by.** An independent test of the clients.
