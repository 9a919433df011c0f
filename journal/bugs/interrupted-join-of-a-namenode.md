# After a power cut during `node join`, the command could not be run again

**Showed.** `node join` was killed after its first request, and every node was restarted. Writes waited for the newcomer, which had never run. `status` advised running the join again, which found no coordinator.

**Cause.** A cold start waits for every namenode in the list, and the rest of the join needs a commit.

**Fix.** Run again, the command starts a newcomer that is awaited, on that one's own folder, and goes on. If the nodes are on other machines it says at once which to start, where, and with which file. Nothing is declared lost, so the protocol is as it was.

| other options | verdict |
|---|---|
| Declare the newcomer lost if the folder of keys has no file for it. | Built and undone. From an older copy of that folder it lost a commit. |
| List it only once it runs. | Not built. It could then not stand in for a namenode that dies between the join and its start. |

**Test.** `a_join_that_a_power_cut_has_interrupted_can_be_run_again`.

**Found by.** [A review](../reviews/namenodes-and-totals.md).
