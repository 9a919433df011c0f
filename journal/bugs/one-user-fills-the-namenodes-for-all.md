# One user who filled the namenodes stopped everybody's writes

**Showed.** While one user filled the namenodes, two of another's long uploads were refused at their commits, which needed a few hundred bytes.

**Cause.** Room went to whoever came first, and at the reserve all were refused alike.

**Fix.** The first eighth of the reserve is shared by dynamic thresholds: a user may take up to half as much as is then left. One who fills the disks stops at a third of it. Accounts are cut down to what the disks show, the smallest first, so rewriting costs nothing.
Whatever was accepted before still is.

**Cost.** Many users together can leave removals an eighth less of the reserve. The accounts are in memory, so under each new coordinator a user can take a third of what is left.

**Test.** `a_user_who_fills_the_namenodes_does_not_stop_another`.

**Found by.** [The fault check](../runs/promise-checks.md), on seed 18201.
