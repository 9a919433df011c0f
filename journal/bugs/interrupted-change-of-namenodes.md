# After a power cut during `node retire` of a dead namenode, writes wait and the command cannot be run again (open)

**Showed.** `node join` was killed after its first request, and every node was restarted. Writes waited for the newcomer, which had never run. `status` advised running the join again, which found no coordinator.
A power cut during `node retire` of a dead namenode [also stopped writes](../runs/promise-checks.md), until `admin declare-lost`.

**Cause.** A cold start waits for every namenode in the list, and changing the list needs a commit.

**Fix.** `node join` is mended. It writes the newcomer's file last, so one with no file has never run. If no coordinator has answered for 2 s, it declares that one lost while it works.
The fault check no longer declares anything itself.

`node retire` at first did the same, which [lost a commit](retire-loses-a-commit-in-silence.md), and was undone. We see no fix for a retirement that is cut before its first commit.
The two namenodes that run then look the same whether or not one of them is on an older disk, and if it is, the dead one has the only copy of a commit. Only the operator can know.
Leaving barred namenodes out of rule (c) is unsafe too: the others may have missed the list that admitted one.

**Test.** `a_join_can_be_run_again_though_a_cold_start_waits_for_its_newcomer`, and [a script](../../bugs/open/interrupted-change-of-namenodes) for what is left.

**Found by.** [A review](../reviews/namenodes-and-totals.md), and the fault check on seed 18202.
