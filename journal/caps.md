# Holding a cap

## The problem

Caps on cores and reservations of workers did not know of each other. A wide script that was kept out by a cap reserved nothing, and [starved](bugs/narrow-scripts-starve-a-wide-one-at-a-cap.md).
One that had reserved a worker counted as if it ran, so [nothing of its queue was backfilled](bugs/reservation-fills-a-cap-that-nothing-uses.md).

## The options

| option | against |
|---|---|
| Reservations do not count against caps | Narrow scripts on other workers fill the cap, and the reserved worker idles for a script that may not start. |
| A script at a cap reserves a worker | It idles a worker that it does not lack, and one user's cap would hold up the others. |
| It holds the cap, and nothing else starts | Cores idle for as long as the longest script runs. |
| **It holds the cap, and scripts that will have ended in time are backfilled** | It needs the time by which the cap has room. |

Only the last was built, and its effect on the use of cores was not measured. The time comes from a worker's timetable, with the cap for its size, and is kept until the next tick.
A hold is lifted whenever a run ends, and at each tick. It is taken again only if it is still that line's turn, so fair sharing decides as before.

## A deadlock that the first version had

A workflow engine that runs as a script has one core of a cap of 16, and a script of 16 cores holds that cap. The engine's rules then never start, so it never ends. We found this by reasoning, after the first version had passed its tests.
A fixed time limit on holds would bring the starvation back for long scripts. Instead the scheduler notes which running scripts submit or follow others, and nobody holds a cap for their cores. For the same reason nobody holds one while reduces wait for lost maps.
An independent test [found two more ways to wait](bugs/held-cap-deadlocks-salloc-and-job-run.md), which are now spared too. A script that waits for another only by watching a file or a port is not known to wait. So a hold with no known end [gives way at doubling intervals](bugs/script-that-watches-a-file-deadlocks-at-a-cap.md).

A worker's gap also takes long scripts on cores that the wide one will not need. A cap does not, since fewer cores than the wide one's width are idle.
