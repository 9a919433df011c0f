# A coordinator that was deposed in the middle of a read stopped with "the queue has no gaps"

**Showed.** In `verify/faults/run --harsh`, a coordinator's reads hung and it stood down. When they returned, its old sequencer panicked in a chore.
No data was wrong, and the namenode restarted well.

**Cause.** The sequencer asked whether it was deposed only before each change. One that was held up went on with its old counters, over a store
that by then held the successor's batches. Every other reader of the old reign could meet them too. By reading, we found no way to a wrong
answer: a deposed sequencer's batch is never appended and its results are never released, and queries, transactions and the keeper's
`has_ended` ask again after they have read.

**Fix.** A reign reads the store through a handle of its own, `Leadership::store`. When the reign ends that handle stays with the rows as they
are, even for a read that is under way, while the store goes on. So the hung read holds up nothing else.

**Test.** `namenode/tests/deposed.rs` hangs the first of two chores until the successor has done both. With the handle left running it failed
with the same panic. It also requires that the old rows are let go afterwards. The scene that first showed it, "hang a cold coordinator", then ran
for three minutes twice, with no panic. In the first run stopped clients died of `SIGHUP`, probably because the shell that started it had ended. The second
had the same seed, kept its shell, and passed.

**Cost.** Until its last reader has gone, an ended reign keeps the batches that were unflushed, and keeps the database from using its pages again.
Being deposed may wait for one batch to be applied in memory, and the next flush makes one more write to the database.

**Attempt to break it.** An independent review read the order of the locks and what holds the handle. It found no deadlock, since nothing takes the
replica's lock or does I/O under the store's lock for writers, and nothing that keeps an ended reign for good. On a real cluster it paused the
coordinator six times while three clients wrote, copied, removed and listed. All 836 confirmed files were right, nothing panicked, and `fsck` passed.
It hung no disk, and did not measure what an ended reign keeps.

**Found by.** The independent [check of the promises](../runs/promise-checks.md).
