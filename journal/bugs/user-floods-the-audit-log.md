# Any user can push everybody's records out of the audit log (open)

**Showed.** With a log of 16 MiB, a user read a path of 3,800 bytes 20,000 times, which took about 2 s. The records of another's file that he had read were then gone, and the log showed a gap.
An earlier test also overflowed the records that wait in memory, and 22 of 40 reads had no line.

**Cause.** All users share one log and one buffer, and no read waits for them.

**Fix.** None has been tried. Each user needs a share of both.

**Test.** [A script](../../bugs/open/user-floods-the-audit-log). It shows records being pushed out. It does not try the overflow in memory, nor a refusal through a link, which is logged only under the link's path.

**Found by.** [A review](../reviews/operations.md#left-as-it-is).
