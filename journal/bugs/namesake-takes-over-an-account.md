# A user was handed her namesake's account although she had her own

**Showed.** Two clusters with one range each had a user `ann`. After a restart the second one's tasks ran under the first one's id.

**Cause.** The table was searched from its start, and a namesake's entry that was not in use came first.

**Fix.** A user's own entry is looked for first. The table's lock is also no longer held while the disk syncs, since every worker of the
machine waits for it.

**Test.** `namesakes_in_two_running_clusters_get_different_accounts` was extended, and was seen to fail without the fix.

**Cost.** A namesake with no entry of her own still takes over one that is not in use. The documents say to give clusters different ranges.
[That has since been fixed](namesakes-share-an-account.md).

**Attempt to break it.** An independent review ran two real clusters on one range, each with the same two users, and restarted them in the
other order. All four kept their own accounts. A crash before the sync was not tried.

**Found by.** An independent review; see [security-fixes](../reviews/security-fixes.md).
