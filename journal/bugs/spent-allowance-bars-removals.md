# On full namenodes a user who had kept trying could not remove his own files

**Showed.** By reading. After about 6,000 refused commands, as from a loop that retries, he could open no session for up to an hour.

**Cause.** [His share of the reserve](renewals-fill-namenode-disks.md) ended at a wall.

**Fix.** Beyond it he gets one row a second, up to 10,000 more. That is fewer in an hour than there are.

**Test.** `a_user_who_has_had_his_share_is_slowed_down_but_can_still_remove` tests the rule alone, and was seen to fail without it. An
attempt on real processes did not show the bug: after a flood the user's `rm` passed without the fix too.

**Cost.** Each user may have half as many rows again in the reserve.

**Attempt to break it.** An independent review only read it. A command asks for a row for its session and then for its transaction, so each
waits for two turns at least, and a loop of the same user's that is still running competes for them. Full disks were not tried.

**Found by.** An independent review; see [security-fixes](../reviews/security-fixes.md).
