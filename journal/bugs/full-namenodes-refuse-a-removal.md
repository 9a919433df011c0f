# On full namenodes, somebody else's job makes the removal of many files by name fail (open)

**Showed.** A user filled namenodes of 48 MiB, while another user's job ran that used none of her files. Removing her links of 4 KiB by name, 128 at a time, was then refused. With the job cancelled it was not.

**Cause.** A job pins the whole filesystem. Removing what is pinned takes room, and is refused once half of the reserve is gone.

**Fix.** [Removing whole trees](pinned-trees-use-up-the-room-for-removals.md) is mended. No reserve of a fixed size can take the removal of every pinned name. That would need one that grows with the rows, which has not been tried.

**Test.** [A script](../../bugs/open/full-namenodes-refuse-a-removal).

**Found by.** [The fault check](../runs/promise-checks.md), on seed 18201.
