# A move that waits for a count holds up its whole mount (open)

**Showed.** While `mv` on a mount moved 336,000 names below a quota, an unrelated `cat` there took 3.4 s, and not 20 ms.

**Cause.** A mount lets no other call go by a path while it renames a folder. Since [a large tree is judged whole](folder-quota-can-be-passed.md), that rename can wait for a count.

**Fix.** None has been tried. The mount would have to be told of the wait, give up its lock, and try again. We kept the other fix, since a wait ends and a passed quota does not.

**Test.** [A script](../../bugs/open/waiting-move-stalls-its-mount).

**Found by.** An independent test of the fixes to quotas.
