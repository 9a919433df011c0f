# After a power cut during `node join`, writes wait and the command cannot be run again

**Showed.** `node join` was killed after its first request, and every node was restarted. Writes waited for the newcomer, which had never run. `status` advised running the join again, which found no coordinator.
A power cut during `node retire` of a dead namenode [also stopped writes](../runs/promise-checks.md), until `admin declare-lost`.

**Cause.** A cold start waits for every namenode in the list, and changing the list needs a commit.

**Fix.** If no coordinator has answered for 2 s, the command itself declares the namenode lost that it is changing, and withdraws that when it ends. `node join` does so only if the folder of keys shows that it never finished.
The namenodes refuse as they do for `admin declare-lost`: if that one runs, or another is missing or empty. The fault check no longer declares anything itself.

Leaving barred namenodes out of rule (c) was considered, and is unsafe: the others may have missed the list that admitted one. It would also not help a retirement that was cut before its first step.

**Test.** `a_change_can_be_run_again_though_a_cold_start_waits_for_the_namenode_that_it_changes`.

**Cost.** A namenode that is retired while it is down counts as the one lost disk. Writes still wait until the command is run again, and that needs every arbiter.

**Found by.** [A review](../reviews/namenodes-and-totals.md), and the fault check on seed 18202.
