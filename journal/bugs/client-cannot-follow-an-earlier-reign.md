# A client cannot follow namenodes that return with an earlier reign (open)

**Showed.** By reading, and in one seed of the simulator's drill. After a restore or rollback on machines whose clocks are behind, a running client finds no coordinator until it is restarted.

**Cause.** A client passes over any coordinator whose reign is older than one that it has seen.

**Fix.** None has been tried.

**Test.** None. The drill allows it. A script that restored a backup on namenodes whose clocks were a day behind did not show it.

**Found by.** [The work on undone commits](../undone-commits.md).
