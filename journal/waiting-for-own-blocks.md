# How long a task waits for its own uncommitted blocks

**The problem.** Promise J30 said that an attempt waits for a coordinator, or for datanodes that are down, however long that takes. A sentence was then added: the wait for its own uncommitted blocks has a limit.
Two reviews noted that the promise had been narrowed, with no record of why.

**What the system does.** An attempt waits without limit for namenodes, and for the holders of a committed block that it reads. It no longer has the bytes of a block that it has sent.
If too many of that block's holders are down, [it waits](../crates/access/client/src/data/absence.rs) for as long as it has run, and for 15 minutes at least. It is then cut short and run again, which does not count towards `max_attempts`.
One that [reads such a block back](bugs/task-that-reads-its-own-file-waits-only-30-s.md) waits alike.
An atomic script is requeued in the same way. With `--no-requeue` it ends as `NODE_FAIL`, and is not run again.

| option | a holder returns in time | the holders are gone for good |
|---|---|---|
| Do not wait. | A reboot costs all of the attempt's work. | It runs again at once. |
| Wait without limit, as the promise read. | Nothing is lost. | It hangs beside healthy datanodes, until an operator forgets the dead ones. |
| Wait as long as the work took. | Nothing is lost. | It runs again, having waited no longer than a rerun takes, or 15 minutes. |

**The decision.** The limit stays. Nobody has been told that those blocks are saved, and running the task again makes them anew. The rule for such data is: "Other data may be recomputed, so carry on without it instead of waiting."
A wait without limit would break that rule. A committed block cannot be recomputed, so that wait has no limit.

So the first wording promised too much, and read literally it does not hold for these blocks. The pages on [transactions](../docs/concepts/transactions.md) and jobs still have that wording, and [the limits](../docs/concepts/limits.md) have this case.

**What shows it.** This was decided by reading the code. [The simulator](streamed-blocks.md#waiting-for-holders-and-paused-ones) kills all holders for one to five minutes, which shows the wait of a write, and not that of a read.
An independent test later took the holders away for good, in one run. Four tasks that were writing or waiting to commit were cut short after about 15.5 minutes, and published with `max_attempts = 1`. An atomic script was requeued, and completed.
