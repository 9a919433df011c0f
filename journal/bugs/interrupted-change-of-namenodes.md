# After a power cut during `node join` or `node retire`, writes wait and the command cannot be run again (open)

**Showed.** `node join` was killed after its first request, and every node was restarted. Writes waited for the newcomer, which had never run. `status` advised running the join again, which found no coordinator.
A power cut during `node retire` of a dead namenode [also stopped writes](../runs/promise-checks.md), until `admin declare-lost`.

**Cause.** A cold start waits for every namenode in the list, and changing the list needs a commit. The namenodes that run look the same whether or not one of them is on an older disk. If one is, the missing one may have the only copy of a commit.

**Fix.** Two were built, and undone.

| option | verdict |
|---|---|
| The command declares the namenode lost that it is changing. | `node retire` [lost a commit](retire-loses-a-commit-in-silence.md). |
| Only `node join` does, if the folder of keys has no file for the newcomer. | From an older copy of that folder it lost a commit too. |
| Leave barred namenodes out of rule (c). | Unsafe: the others may have missed the list that admitted one. |
| Both others record that it is out, and both must clear that before it is a member. | Left to try. It could then not rejoin while one of them is down. |

The fault check no longer declares anything lost itself, so a run with `--namenodes` can stall on this.

**Test.** Scripts for [a retirement](../../bugs/open/interrupted-change-of-namenodes) and [a join](../../bugs/open/interrupted-join-of-a-namenode).

**Found by.** [A review](../reviews/namenodes-and-totals.md), and the fault check on seed 18202.
