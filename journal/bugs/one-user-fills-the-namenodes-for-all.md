# One user who filled the namenodes stopped everybody's writes

**Showed.** While one user filled the namenodes, two of another's long uploads were refused at their commits, which needed a few hundred bytes.

**Cause.** Room went to whoever came first, and at the reserve all were refused alike.

**Fix.** The first quarter of the reserve is shared by dynamic thresholds: a user may take up to an eighth as much as is then left. One who fills the disks stops at a ninth of it. Accounts are cut down to what the disks show, the smallest first, so rewriting soon costs nothing. The share is small on small disks: beside a filler on 64 MiB, 57% of another user's overwrites at 38 a second were refused.
Whatever was accepted before still is. A user who has taken less than another [waits for that to be flushed](full-namenodes-make-others-wait-in-vain.md), before being refused.

**Tried.** An eighth of the reserve, of which each might take half of what was left. A copy of 1,000 names counted four times its charge until it was flushed, so another user was still refused for a second.

**Cost.** Many users together can leave removals a quarter less of the reserve. The accounts are in memory, so under each new coordinator a user can take a ninth of what is left.

**Test.** `a_user_who_fills_the_namenodes_does_not_stop_another`.

**Found by.** [The fault check](../runs/promise-checks.md), on seed 18201.
