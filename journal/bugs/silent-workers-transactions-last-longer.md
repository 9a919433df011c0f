# The transactions of a silent worker stay open for 40 s, where 20 were promised

**Showed.** An attempt's transaction was still listed after its worker had been stopped for 27 s.

**Cause.** [An earlier fix](paused-worker-loses-its-attempts.md) leases a worker's sessions for 40 s.

**Fix.** None keeps all three of these promises: an attempt is one transaction; a transaction is aborted when its client has been silent for 20 s; and a worker's attempts
go on if it speaks within 30 s. Take a worker that is silent for 25 s. By the first two its attempt has been aborted, which is final, and by the third it goes on to commit.

Two ways round were thought through, and neither was built. If the scheduler renewed for the worker, the transaction would stay open just as long under another's name.
If the attempt went on in a second transaction it would not be one, and since an aborted transaction's blocks go within seconds, the worker would need its own copy of every byte that a task has written.

So one promise has to give, and the fix stays because the bug before it was worse: a pause of 20 to 30 s threw away all of a worker's work, which may be hours. This one holds
blocks and old versions for 20 s longer, and no lock. A worker that a scheduler has seen end [gets the usual 20 s](killed-workers-transactions-last-longer.md).

Promise T15 read: "A transaction lives while its client runs, and is aborted when the client has been silent for 20 s." It now adds: "A worker's attempts get 40 s, unless a scheduler has seen its process end."

**Test.** The reproduction asserted that such a transaction is gone after 27 s, which is the withdrawn wording. `the_transactions_of_a_silent_worker_outlast_its_attempts_and_then_expire` takes its place, and asserts both bounds: open after 27 s, and gone after 42.

**Cost.** None.

**Attempt to break it.** An independent review found the argument sound: at 20 s nobody can know whether a silent worker will speak by 30 s. It fixed the case of a killed worker, which the argument had left out.

**Found by.** Not recorded. It was met while other bugs were being fixed.
