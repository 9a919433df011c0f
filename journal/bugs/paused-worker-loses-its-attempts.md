# A worker that was silent for 26 s lost all its attempts

**Showed.** The runbooks say that a worker's attempts go on if it speaks within 30 s. The check of promises stopped one for 26 s, and each ended as
"cut short: session has expired".

**Cause.** The scheduler waits 30 s for a worker, but the coordinator ended its sessions after 20 s, like any client's.

**Fix.** A session's row has the role that opened it, and a worker's is leased for at least 40 s, whatever `session_lease` is.

**Test.** `the_attempts_of_a_worker_that_speaks_before_it_is_given_up_go_on` failed without the fix. Afterwards four real tasks, which slept, read,
wrote and looked through `data`, each ran once through pauses of 26 and 29 s. The simulator's random runs keep their short leases for workers too, so
that those still expire.

**Cost.** A session's row is one byte longer, within the store's format 6. A dead worker's transactions stay open for 20 s longer, and so do the
versions that they pin and the blocks that they stored. They hold no lock. [That breaks another promise](silent-workers-transactions-last-longer.md).

**Attempt to break it.** [A second independent review](../reviews/late-fixes.md) only read it, and found nothing. The role is in the row, so a successor gives the same lease.

**Found by.** The independent [check of the promises](../runs/promise-checks.md).
