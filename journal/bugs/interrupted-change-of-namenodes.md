# After a power cut during `node join`, writes wait and the command cannot be run again (open)

**Showed.** `node join` was killed after its first request, and every node was restarted. Writes waited for the newcomer, which had never run. `status` advised running the join again, which found no coordinator.
A power cut during `node retire` of a dead namenode [also stopped writes](../runs/promise-checks.md), until `admin declare-lost`.

**Cause.** A cold start waits for every namenode in the list, and changing the list needs a commit.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/interrupted-change-of-namenodes). It shows only the join.

**Found by.** [A review](../reviews/namenodes-and-totals.md), and the fault check on seed 18202.
