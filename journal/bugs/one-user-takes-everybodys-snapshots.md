# One user took everybody's snapshots

**Showed.** Once one user had 10,000 named snapshots, no other could make a snapshot or a pinned link.

**Cause.** All users had one counter.

**Fix.** Beyond 10,000 there are 5,000 more, and a user may have up to an eighth of those that are left. So nobody is refused who was not before.

**Cost.** Jobs and administrators are sure of 5,000 snapshots, where they had 10,000.

**Test.** `one_user_cannot_take_everybodys_snapshots`, which failed before.

**Found by.** An independent test of the core.
