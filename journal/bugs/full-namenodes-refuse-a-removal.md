# On full namenodes, somebody else's snapshot makes the removal of most files by name fail (open)

**Showed.** A user filled namenodes of 48 MiB. Then another user took a snapshot. Removing all her links of 4 KiB by name was refused after a third of them. With a job in its place all were removed, in three minutes.

**Cause.** A snapshot or a job pins every name. The store keeps an old version twice, by its key and by its end. So removing what is pinned takes as much room again, and is refused once half of the reserve is gone.

**Fix.** [Removing whole trees](pinned-trees-use-up-the-room-for-removals.md) is mended, and so are [refusals that rested on an estimate](removals-are-refused-for-an-estimate.md).
A pin must keep each row and also learn that it has gone, so no reserve of a fixed size can take the removal of every name. With this layout, one that grows with the rows would have to be as large as they are,
and would refuse new files on any cluster whose store fills over 40% of its disk. Left to try: an index of old versions that has only their keys, and a reserve of some tens of bytes for each row.

**Test.** [A script](../../bugs/open/full-namenodes-refuse-a-removal).

**Found by.** [The fault check](../runs/promise-checks.md), on seed 18201.
